n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) >/tmp/n
b() { r=$1; shift; rm -rf /tmp/o; echo -n "$* "; env "$@" timeout 40 scripts/benchmark --seconds 3 --warmup 3 --set drain_s=6 --threads 3 $r 2>&1 | tail -n1 | sed 's/violations/v/;s/elections/e/;s/tokio-[a-z-]*/tok/' | cut -c1-330
python3 -c "
import json,sys
r=json.load(open(sys.argv[1]));print([(round(s['transactions']['decided_ms']['p99']),round(s['replica_rss_mib'])) for s in r['seconds']],[(t['name'],round(t['us_per_operation'],2)) for t in r['threads'] if t['name'] in('archive-read','snapshots')])" $(ls -t target/benchmark/*/report.json | head -1); }
case $n in
0) b A@260000 XF=0 XG=0 XS=0; b A@260000 XF=1 XG=1; b A@260000 XF=1 XG=0;;
1) b A@260000 XF=0 XG=0 XS=0; b A@260000 XF=1 XG=1; b A@260000 XF=1 XG=0;;
2) (sleep 5; grep -E 'AnonH|^Rss' /proc/$(pgrep -f 'gavel server' | head -1)/smaps_rollup) & b A@340000 XF=1 XG=1; b A@340000 XF=0 XG=0 XS=0;;
3) b A@390000 XF=1 XG=1;  grep -h -E 'WARN|ERROR' -r target/benchmark/A* | cut -c12-200 | shuf -n 6;;
esac; true
