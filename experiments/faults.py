#!/usr/bin/env python3
"""faults.py BIN WORKLOAD[:at,at,..:for:duration] [lab flags]: one short run, and each fault's timeline in ms."""
import sys,re,os,json,glob,subprocess,shutil,time,datetime,statistics as st
b,spec,*flags=sys.argv[1:]
name,*plan=spec.split(":")
out=os.environ.get("OUT_DIR","/tmp/faults-run")
t=re.sub(r"warmup_s = \d+","warmup_s = 4",open(f"workloads/{name}.toml").read())
if plan:
    ats=iter(plan[0].split(","))
    head,*parts=re.split(r"(?=\[\[)",t); t=head
    for p in parts:
        if p.startswith("[[fault"):
            at=next(ats)
            if at=="-": continue
            p=re.sub(r"for_s = \d+",f"for_s = {plan[1]}",re.sub(r"at_s = \d+",f"at_s = {at}",p))
        t+=p
    t=re.sub(r"duration_s = \d+",f"duration_s = {plan[2]}",t)
began=time.time()
if b!="-":
    open(out+".toml","w").write(t); shutil.rmtree(out,ignore_errors=True)
    r=subprocess.run([os.environ.get("LAB",b+"/gavel-lab"),"run",out+".toml","--gavel",b+"/gavel","--out",out,"--set","cluster.shard_sync=false",*flags],capture_output=True,text=True)
    if r.returncode==2: print(name,(r.stdout+r.stderr)[-250:]); sys.exit()
    for l in [l for l in r.stdout.splitlines() if re.match("NOT MET|BROKEN",l)][:4]: print(l[:130])
    for d in ("data","history"): shutil.rmtree(f"{out}/{d}",ignore_errors=True)
R=json.load(open(out+"/report.json")); O=json.load(open(out+"/observations.json"))
d=R["transactions"]["decided_ms"]
print(f"{name} {d['p50']:.0f}/{d['p99']:.0f} late {R['generator_late_ms']['p99']:.0f} v{R['violation_counts']} e{R['leader_changes']} r{R['refusals']} {time.time()-began:.0f}s")
L=[]
for f in glob.glob(out+"/logs/replica*")+glob.glob(out+"/logs/gateway*"):
    for l in open(f,errors="replace"):
        try: L.append((datetime.datetime.fromisoformat(l[:27]).timestamp()*1e3,re.sub(r"\D","",os.path.basename(f)),l[28:]))
        except ValueError: pass
L.sort()
def at(pat,a,z): return [(round(t-a),n,l) for t,n,l in L if a<=t<z and re.search(pat,l)]
def ms(x,n=4): return ",".join(str(e[0]) for e in x[:n])
for f,o in zip(R["faults"],O["faults"]):
    a=o["began"]/1e3; z=a+5000; s=f.get("p99_by_100ms",[0]*50)
    line=f"{f['do']} r{f['nodes'][0][-1]} P{f['p99_next_5s']:.0f} gap{f['longest_gap']} back{f['serving_after']}"
    if "p99_ratio" in f and "failover" not in name: line+=f" x{f['p99_ratio']}of{f['p99_before']:.0f} err{f['slowest_error']} rc{f['reconnects']}"
    for k,p,n in (("lost","the leader('s| has| no)",4),("stand","standing for",3),("cand","X Candidate",3),("won","X Leader",2),("com","X committed",1),("drain","asking streams",3),("dep","find the leader slow",2),("refuse","refusing req",3),("fetch","far behind|fetched a snap|continuing from",4)):
        if x:=at(p,a,z): line+=f" {k}{ms(x,n)}"
    if x:=at("epoch has opened",a,z): line+=f" open{x[0][0]}-{x[:4][-1][0]}"
    if x:=at("changing the home",a,o["lifting"]/1e3): line+=f" mv{len(x)}:"+"".join(f"{re.search('cause=(.)',l)[1]}{t//100}" for t,_,l in x[:9])
    print(line,"|",*s[:6],"|",*[max(s[i:i+4]) for i in range(6,50,4)])
if "failover" not in name: print("secs",*[round(x["transactions"]["decided_ms"]["p99"]) for x in R["seconds"]][:48])
busy=[(o["began"]/1e3,o["lifted"]/1e3+3000) for o in O["faults"]]
first=L[0][0]+5000
sil=sorted((int(re.search(r"ms=(\d+)",l)[1]) for t,n,l in L if "X silence" in l and "ms=" in l and t>first and not any(a<=t<a+1500 for a,z in busy)),reverse=True)
print("silences",len(sil),sil[:9])
