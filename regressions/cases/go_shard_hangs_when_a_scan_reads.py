"""A Go shard's program reads a key in a scan's callback, while a write makes the file grow. Both must finish.

The control reads after the scan.
"""

import shutil
import subprocess
from pathlib import Path

from ..marks import ROOT
from ..rig import expect, need, shell

CORES, SECONDS = 2, 20
PROGRAM = """package main

import ("os"; "time"; "gavel.example/gavel.git/sdk/go/shard")

func check(err error) { if err != nil { panic(err) } }

func main() {
	disk, err := shard.OpenDisk(os.Args[1])
	check(err)
	check(disk.Write(map[string][]byte{"seat": {1}}))
	written := make(chan error)
	check(disk.Scan("seat", func(string, []byte) (err error) {
		go func() { written <- disk.Write(map[string][]byte{"large": make([]byte, 1<<20)}) }()
		time.Sleep(2 * time.Second)
		if os.Args[1] == "inside" { _, err = disk.Get("owner") }
		return err
	}))
	_, err = disk.Get("owner")
	check(err)
	check(<-written)
}
"""


def test():
    sdk, module = ROOT / "sdk/go", "gavel.example/gavel.git/sdk/go"
    Path("main.go").write_text(PROGRAM)
    requirements = (sdk / "go.mod").read_text().replace(f"module {module}", "module scans")
    Path("go.mod").write_text(f"{requirements}\nrequire {module} v0.0.0\nreplace {module} => {sdk}\n")
    shutil.copy(sdk / "go.sum", "go.sum")
    shell("go build -mod=mod -o scans . && ./scans after")
    done = subprocess.run(["timeout", "8", "./scans", "inside"], capture_output=True, text=True)
    has_hung = done.returncode == 124 or "deadlock" in done.stderr
    need(has_hung or done.returncode == 0, done.stderr)
    expect(not has_hung, "a read in a scan's callback and a write wait for each other")
