# row.sh X txn jobs [more]
x=$1; t=$2; j=$3; shift 3; d=$(mktemp -d)
X=$x ${BIN:-/tmp/t/release}/gavel-lab run workloads/tallowbrook-tenfold.toml --out $d/o --set warmup_s=${W:-2} --set duration_s=${D:-4} --set transactions.rate=$t --set jobs.rate=$j --set keys.repeat=0 --set jobs.fail_first=0 "$@" >$d/l 2>&1 || tail -3 $d/l
python3 - $d/o/report.json "$x" $t $j <<'P'
import json,sys
r=json.load(open(sys.argv[1])); f=lambda m:"%.2f/%.1f"%(m['p50'],m['p99'])
print(*sys.argv[2:],'dec',f(r['transactions']['decided_ms']),'saved',f(r['jobs']['saved_ms']),'cpu %.2f'%sum(x['cpu_s'] for x in r['replicas']),'el',r['leader_changes'],'v',len(r['violations']))
P
rm -rf $d
