# Sourced by ./run. Installs what is missing, moves to a scratch directory, and leaves nothing running at the end.
repository=$(realpath "$here/../..")
target=$(cd "$repository" && realpath -m "${CARGO_TARGET_DIR:-target}")

# Debian keeps PostgreSQL's server programs off the PATH.
find_postgres() { PATH=$(printf '%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -1):$PATH && command -v initdb; }

missing=()
find_postgres >/dev/null || missing+=(postgresql)
command -v curl >/dev/null || missing+=(curl)
python3 -c 'import ensurepip' 2>/dev/null || missing+=(python3-venv)
if ((${#missing[@]})); then
  echo "installing ${missing[*]}"
  as_root=()
  ((EUID == 0)) || as_root=(sudo)
  "${as_root[@]}" apt-get update -q
  "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qy "${missing[@]}"
  find_postgres >/dev/null
fi

[[ ${GAVEL:-} ]] || (cd "$repository" && cargo build --locked --bin gavel)
gavel=$(realpath "${GAVEL:-$target/debug/gavel}")
python=$target/tallowbrook/bin/python
if ! "$python" -c 'import gavel' 2>/dev/null; then
  echo "installing the Python SDK into $target/tallowbrook"
  python3 -m venv --clear "$target/tallowbrook"
  "$python" -m pip install --quiet --disable-pip-version-check --editable "$repository/sdk/python"
fi

scratch=$(mktemp -d -t tallowbrook-XXXXXX)
cd "$scratch"
chmod a+x .

clean_up() {
  local status=$?
  set +e
  trap '' INT TERM
  ((status == 0 || status > 128)) || tail -n 5 ./*.log >&2
  # A shipper would wait to finish its jobs, or may be paused.
  { kill -KILL "${shippers[@]}"; kill $(jobs -p); wait; } &>/dev/null
  rm -rf "$scratch"
}
shippers=()
trap clean_up EXIT
trap 'exit 130' INT TERM

# start NAME COMMAND...: runs it in the background, with a log.
start() { "${@:2}" &>"$1.log" & }

# eventually COMMAND...: repeats it until it succeeds.
eventually() {
  local deadline=$((SECONDS + 60))
  until "$@" &>/dev/null; do
    ((SECONDS < deadline)) || { echo "gave up waiting for: $*" >&2; exit 1; }
    sleep 0.1
  done
}

url() { echo "postgres:///postgres?user=postgres&port=5432&host=$scratch/$1"; }
sql() { psql -qX -v ON_ERROR_STOP=1 "$(url "$1")" "${@:2}"; }
is_true() { [[ $(sql "$1" -Atc "SELECT $2") == t ]]; }
is_listening() { (: <"/dev/tcp/127.0.0.1/$1") 2>/dev/null; }

# start_postgres NAME: a new server, on a private socket, with the tables in NAME.sql.
start_postgres() {
  local as_owner=()
  mkdir -m 700 "$1"
  if ((EUID == 0)); then # PostgreSQL refuses to run as root.
    chown 65534:65534 "$1"
    as_owner=(setpriv --reuid=65534 --regid=65534 --clear-groups)
  fi
  "${as_owner[@]}" initdb -D "$1" -U postgres -A trust -E UTF8 --no-locale --no-sync >"$1.log"
  start "$1" "${as_owner[@]}" postgres -D "$1" -h '' -p 5432 -k "$scratch/$1" -c max_prepared_transactions=100
  eventually is_true "$1" true
  sql "$1" -f "$here/$1.sql"
}

mysql_sql() { "$mysql/bin/mysql" --no-defaults --user=root --socket="$scratch/$1/socket" --batch --skip-column-names "${@:2}"; }

# start_mysql NAME: the same for MySQL, with the tables in a database of that name.
start_mysql() {
  mysql=$("$repository/sdk/install-mysql")
  cp -r "$mysql/empty" "$1"
  chmod 700 "$1"
  start "$1" "$mysql/bin/mysqld" --no-defaults --user="$(id -un)" --datadir="$scratch/$1" --socket="$scratch/$1/socket" \
    --skip-networking --mysqlx=0 --innodb-redo-log-capacity=8M --innodb-use-native-aio=off
  eventually mysql_sql "$1" -e "CREATE DATABASE $1"
  mysql_sql "$1" "$1" <"$here/$1.sql"
}

# Prints the first of a number of free ports in a row.
free_ports() {
  local first=$((19000 + RANDOM % 900)) port
  for ((port = first; port < first + $1; port++)); do
    if is_listening $port; then first=$((port + 1)); fi
  done
  echo $first
}
