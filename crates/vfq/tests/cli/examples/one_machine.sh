# Lets the machines of docs/deployment.md share this one.

# The first of 30 free ports, between those of `vfq cluster` and the ephemeral range.
first_port=$(python3 -c '
import contextlib, random, socket
while True:
    first = random.randrange(16400, 32000, 30)
    with contextlib.suppress(OSError):
        for port in range(first, first + 30):
            socket.create_server(("127.0.0.1", port)).close()
        break
print(first)')

# Runs the program. It also notes the network ID, as a party would, and keeps the owner's metrics
# port and the registry's restart marks apart from those of other tests.
vfq() {
  case "$1 $2" in
    "steward create")
      command vfq "$@" | tee created.txt
      NETWORK_ID=$(awk '/^Network ID/ { print $3 }' created.txt)
      ;;
    "party join")
      command vfq "$@" || return
      [[ ! -f $4/owner.toml ]] || sed -i "s/127.0.0.1:7202/127.0.0.1:$((first_port + 29))/" "$4/owner.toml"
      ;;
    "registry run")
      grep -q mark_directory "$4" || sed -i '1i mark_directory = "mark"' "$4"
      exec vfq "$@"
      ;;
    "coordinator run" | "owner run") exec vfq "$@" ;;
    *) command vfq "$@" ;;
  esac
}
