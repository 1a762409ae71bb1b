# What `gavel worker` runs. A process in a session of its own keeps adding to a file that is named after the job.
# The payload is how many seconds the job takes.
folder=$1 seconds=$(cat)
setsid sh -c 'while echo >>"$0"; do sleep 0.05; done' "$folder/$GAVEL_JOB_KEY" </dev/null >/dev/null 2>&1 &
sleep "$seconds"
