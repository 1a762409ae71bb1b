"""A Java handler returns a library's object that does its work only when told to. Its job must not succeed.

The control returns the method that would have told it. It needs sdk/java/build.
"""

import subprocess
import tempfile
from pathlib import Path

from ..rig import expect, need

CORES, SECONDS = 1, 5
JARS = Path(__file__).parents[2] / "sdk/java/conformance/target/dependency"
PROGRAM = """
    import example.gavel.*;
    public class Lazy {
      public static class Update { public void execute() {} }
      public static void main(String[] arguments) throws Exception {
        for (Object returned : new Object[] {(Runnable) new Update()::execute, new Update()}) {
          try {
            new Worker().handle("q", attempt -> returned).rehearse(Attempt.forTest(JobSpec.of("q", 1)));
            System.out.println("succeeded");
          } catch (PermanentFailure e) {
            System.out.println("failed");
          }
        }
      }
    }
"""


def test() -> None:
    with tempfile.NamedTemporaryFile("w", suffix=".java") as source:
        source.write(PROGRAM)
        source.flush()
        argv = ["java", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-Xlog:disable", "-cp", f"{JARS}/*", source.name]
        control, job = subprocess.check_output(argv, text=True).split()
    need(control == "failed", f"the control's job has {control}")
    expect(job != "succeeded", "a job succeeded with its work undone")
