n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) >/tmp/n
b() { r=$1; shift; echo -n "$* "; env "$@" timeout 28 scripts/benchmark --seconds 3 --warmup 2 --set drain_s=8 --threads 6 --stages $r 2>&1 | tail -n1 | sed 's/violations/v/;s/elections/e/;s/ms / /g;s/tokio-[a-z-]*/tok/' | cut -c1-470; }
prof() { (sleep $1; perf record -q -F 999 -o /tmp/p -p $(pgrep -d, -f 'gavel server') -- sleep 1.5 >/dev/null 2>&1) & }
rep() { perf report -i /tmp/p --stdio -q --comm "$1" --percentage relative --sort $2 2>/dev/null | grep . | head -$3 | sed -E 's/gavel_[a-z]*:://g;s/[a-z_0-9]+::([a-z_0-9]+::)+//g;s/\[\.\]//;s/ +/ /g;s/ - -//;s/%//' | cut -c1-40 | tr -d '\n'; echo; }
case $n in
0) prof 4.5; b A XG=0; rep apply dso 3; rep apply sym 44;;
1) b A XG=8000; b A XG=8000 XF=2000 XP=1500;  b A XG=8000 XF=2000 XP=1500 XE=3000 XB=4; b A XE=5000 XB=4 XP=2000 XF=2000;;
2) prof 4.5; b A XG=8000 XF=2000 XP=1500 XE=3000 XB=4 XT=2; rep apply dso 3; rep apply sym 42;;
3) t=$(perf report -i /tmp/p --stdio -q --sort comm | grep -o 'tokio[a-z-]*' | head -1); rep $t dso 3; rep $t sym 55;;
4) b D XT=1; b D XT=2;  b D XT=2 XF=1000 XP=1000;;
5) nproc; cat /sys/kernel/mm/transparent_hugepage/enabled; grep -h -E 'WARN|ERROR' -r target/benchmark/A* | cut -c12-200 | shuf -n 8;;
esac; true
