#!/usr/bin/env python3
"""spikes.py BIN WORKLOAD[:at,at,..:for:duration] [lab flags]: one run, and what the servers did in its worst seconds."""
import sys,re,os,json,glob,subprocess,shutil,time,datetime,threading,ctypes,http.client,collections as C,statistics as st
b,spec,*flags=sys.argv[1:]
name,*plan=spec.split(":")
out=os.environ.get("OUT_DIR","/tmp/spikes-run")
t=open(f"workloads/{name}.toml").read()
if plan:
    t=re.sub(r"warmup_s = \d+","warmup_s = 5",t)
    ats=iter(plan[0].split(","))
    head,*parts=re.split(r"(?=\[\[)",t); t=head
    for p in parts:
        if p.startswith("[[fault"):
            at=next(ats)
            if at=="-": continue
            p=re.sub(r"for_s = [1-9]\d*",f"for_s = {plan[1]}",re.sub(r"at_s = \d+",f"at_s = {at}",p))
        t+=p
    t=re.sub(r"duration_s = \d+",f"duration_s = {plan[2]}",t)
began=time.time()
open(out+".toml","w").write(t); shutil.rmtree(out,ignore_errors=True)
lab=subprocess.Popen([b+"/gavel-lab","run",out+".toml","--gavel",b+"/gavel","--out",out,"--set","cluster.shard_sync=false",*flags],stdout=open(out+".txt","w"),stderr=subprocess.STDOUT)
S=C.defaultdict(list)
def every(key,read):
    while lab.poll() is None:
        time.sleep(.5-time.time()%.5); now=time.time()
        try: S[key].append((now,read()))
        except FileNotFoundError:
            if not os.path.exists(f"/proc/{key[1]}"): return
        except Exception: pass
def server(n,pid,addr):
    ctypes.CDLL(None).setns(os.open(f"/proc/{pid}/ns/net",os.O_RDONLY),0)  # the lab's own namespace
    def read():
        m=C.Counter()
        for d in glob.glob(f"/proc/{pid}/task/*"):
            c=open(d+"/comm").read().strip(); r,w,_=map(int,open(d+"/schedstat").read().split())
            m["T",c,d]=r/1e7; m["W",c,d]=w/1e7
        h=http.client.HTTPConnection(addr,timeout=.45); h.request("GET","/metrics")
        for l in h.getresponse().read().decode().splitlines():
            if l[0]!="#" and "_bucket" not in l: k,v=l.rsplit(" ",1); m[k[6:]]=float(v)
        return m
    every((n,pid),read)
def machine():
    c=list(map(int,open("/proc/stat").readline().split()[1:9]))
    d=max((l.split() for l in open("/proc/diskstats")),key=lambda l:int(l[9]))
    return C.Counter(idle=c[3]+c[4],steal=c[7],mb=int(d[9])/2048)
threading.Thread(target=every,args=(("m",1),machine),daemon=True).start()
seen=set()
while lab.poll() is None:
    time.sleep(.5)
    try:
        for pid in set(open(f"/proc/{lab.pid}/task/{lab.pid}/children").read().split())-seen:
            a=open(f"/proc/{pid}/cmdline").read().split("\0")
            if len(a)>1 and a[1]!="run": seen.add(pid)
            if a[1:2] in (["server"],["gateway"]): threading.Thread(target=server,args=(a[3][0]+a[3].split("-")[1],pid,a[a.index("--listen")+1]),daemon=True).start()
    except OSError: pass
said=open(out+".txt").read()
for d in ("data","history"): shutil.rmtree(f"{out}/{d}",ignore_errors=True)
if lab.returncode not in (0,1): print(name,said[-700:]); sys.exit()
R=json.load(open(out+"/report.json")); O=json.load(open(out+"/observations.json"))
d=R["transactions"]["decided_ms"]; P=[]
P.append(f"{name} {d['p50']:.0f}/{d['p99']:.0f} late{R['generator_late_ms']['p99']:.0f} v{R['violation_counts']} e{R['leader_changes']} r{R['refusals']} rc{R['reconnects']} cores "+" ".join(f"{k[0]}{v:.1f}" for k,v in R["cores"].items())+f" {time.time()-began:.0f}s")
P+=[l[8:70] for l in said.splitlines() if re.match("NOT MET|BROKEN",l)][:4]
zero=O["faults"][0]["began"]/1e6-R["faults"][0]["at_s"]
for f in R["faults"]: P.append(f"@{f['at_s']:.0f} {f['do'][:4]} {f['nodes'][0][0]}{f['nodes'][0][-1]} P{f['p99_next_5s']:.0f} back{f['serving_after']} "+(f"x{f['p99_ratio']} " if "link" in name and "p99_ratio" in f else "")+",".join(map(str,f["p99_by_100ms"][:4])))
secs=[round(x["transactions"]["decided_ms"]["p99"]) for x in R["seconds"]]
P.append("|".join(" ".join(map(str,secs[i:i+10])) for i in range(0,len(secs),10)))
E=C.defaultdict(list)
for f in glob.glob(out+"/logs/replica*")+glob.glob(out+"/logs/gateway*"):
    for l in open(f,errors="replace"):
        for k,p in (("el","standing for"),("drain","asking streams"),("dep","leader slow"),("ref","refusing req"),("fetch","far behind"),("got","continuing from"),("up"," serving "),("F","cause=Failed"),("S","cause=Slow"),("B","cause=Bal"),("hand","handing")):
            if p in l and 0<(at:=datetime.datetime.fromisoformat(l[:27]).timestamp()-zero)<len(secs): E[int(at),k].append(re.sub(r"\D","",os.path.basename(f)) if len(k)>1 else (re.findall(r"replica-(\d)",l) or "-")[0])
P.append(" ".join(f"{s}{k}{''.join(v[:6])}" for (s,k),v in sorted(E.items()))[:330])
def second(s):
    a=zero+s-.25; z=a+1.5; D={}; G={}
    for (n,_),x in S.items():
        x=[e for e in x if a<=e[0]<z]
        if len(x)>1: D[n]=C.Counter({k:(v-x[0][1][k])/(x[-1][0]-x[0][0]) for k,v in x[-1][1].items()}); G[n]=[e[1] for e in x]
    m=D.pop("m",C.Counter()); G.pop("m",0); line=f"[{s}] {secs[s]} idle{m['idle']/100:.0f} st{m['steal']/100:.1f} {m['mb']:.0f}MB"
    stages=C.defaultdict(list)
    for n,x in D.items():
        for k in list(x):
            if isinstance(k,str) and re.match("(stage|log_sync_duration)_seconds_sum",k) and (c:=x[k.replace("_sum","_count")])>0: stages[(re.findall('stage="(.{1,4})',k) or ["fs"])[0]].append((1e3*x[k]/c,n))
    line+="".join(f" {k}{max(v)[0]:.0f}{max(v)[1]}" for k,v in sorted(stages.items(),key=lambda e:-max(e[1])[0])[:3])
    for kind,top in (("T",4),("W",2)):
        line+=f" {kind}:"+",".join(f"{n}{c[:5]}{v:.0f}" for v,n,c in sorted(((v,n,re.sub(r'[-\d]','',k[1])) for n,x in D.items() for k,v in x.items() if k[0]==kind),reverse=True)[:top])
    gs=sorted(n for n in G if n[0]=="g") or sorted(G)
    for k,p,f in (("n","streams",1),("q","queued_calls",1),("sp","frame_spacing_seconds",1e3)):
        v=[round(f*max(e["gateway_"+p] for e in G[n])) for n in gs]
        if any(v): line+=f" {k}"+(",".join(map(str,v)) if gs[0][0]=="r" else f"{min(v)}-{max(v)}")
    return line
usual=st.median(secs); rises=[s for s in range(len(secs)) if secs[s]>1.5*usual]
starts=sorted((s for s in rises if s-1 not in rises or secs[s]>2*secs[s-1]),key=lambda s:-max(secs[s:s+3]))
L={}
for s in [min(range(len(secs)),key=lambda s:abs(secs[s]-sorted(secs)[len(secs)//4])),*starts[:5],*sorted(rises,key=lambda s:-secs[s])]:
    if s not in L and len("\n".join([*P,*L.values(),second(s)]))<1990: L[s]=second(s)
print("\n".join(P+[L[s] for s in sorted(L)]))
