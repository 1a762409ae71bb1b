# What `gavel worker` runs. The payload is "SECONDS FAILURES SHARD": work for that long, fail that many attempts,
# and finish with a transaction on that shard unless it is "-".
gavel=$1 effects=$2 worker=$3
payload=$(cat) span=${TRACEPARENT#*-*-}
set -- $(printf %s "$payload" | sed 's/\\u0020/ /g; s/"//g')
printf '{"kind":"start","at":%s,"worker":"%s","key":"%s","attempt":%s,"token":%s,"epoch":%s,"trace":"%s"}\n' \
    "$(date +%s.%N)" "$worker" "$GAVEL_JOB_KEY" "$GAVEL_ATTEMPT" "$GAVEL_FENCING_TOKEN" "$GAVEL_EPOCH" "${span%-*}" >>"$effects"
sleep "$1"
[ "$GAVEL_ATTEMPT" -gt "$2" ] || exit 1
[ "$3" = - ] || exec "$gavel" txn submit "$GAVEL_JOB_KEY.done-$GAVEL_FENCING_TOKEN" \
    --part "$3={\"item\": \"$GAVEL_JOB_KEY\", \"add\": 1}" --completes "$GAVEL_JOB_KEY" --token "$GAVEL_FENCING_TOKEN"
printf '{"attempt":%s,"payload":%s}' "$GAVEL_ATTEMPT" "$payload"
