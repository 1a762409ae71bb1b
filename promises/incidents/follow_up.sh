# What `gavel worker` runs to finish each job with a transaction that enqueues a small one on the same queue.
gavel=$1 effects=$2
cat >/dev/null
case $GAVEL_JOB_KEY in *.job-0) exit 0 ;; esac
printf '{"kind":"start","at":%s,"worker":"follow-up","key":"%s","attempt":%s,"token":%s}\n' \
    "$(date +%s.%N)" "$GAVEL_JOB_KEY" "$GAVEL_ATTEMPT" "$GAVEL_FENCING_TOKEN" >>"$effects"
exec "$gavel" txn submit "done-$GAVEL_FENCING_TOKEN" --part 'shard-0={"item": "done", "add": 1}' --job "$GAVEL_QUEUE=0" \
    --completes "$GAVEL_JOB_KEY" --token "$GAVEL_FENCING_TOKEN"
