# The shell settings and functions that every page's examples can use.
set -euo pipefail

# Starts a small cluster in the current directory. Further flags go to `vfq cluster up`.
start_example_cluster() {
  local flags=("$@")
  [[ " $* " == *" --owners "* ]] || flags+=(--owners 8)
  [[ " $* " == *" --rows "* ]] || flags+=(--rows 1000..2000)
  [[ " $* " == *" --analysts "* ]] || flags+=(--analysts 8)
  [[ " $* " == *" --registry-nodes "* ]] || flags+=(--registry-nodes 1)
  vfq cluster up --dir . "${flags[@]}"
}

# Prints a loopback port that nothing listens on.
find_free_port() {
  python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])'
}

# Repeats a command until it succeeds, for at most 120 s.
wait_until() {
  local deadline=$((SECONDS + 120))
  until "$@"; do
    ((SECONDS < deadline)) || { echo "timed out: $*"; return 1; }
    sleep 0.1
  done
}
