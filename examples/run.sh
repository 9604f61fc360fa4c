#!/usr/bin/env bash
# Runs the curl walk-through against a temporary devnet.
# Needs Go, curl, jq, xxd and OpenSSL 3.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

work_directory=$(mktemp -d)
readonly bulrush=$work_directory/bulrush manifest=$work_directory/devnet/devnet.json
devnet_pid=
stop_devnet() {
  if [[ -n $devnet_pid ]] && kill "$devnet_pid" 2>/dev/null; then
    wait "$devnet_pid" || true
  fi
  rm -rf "$work_directory"
}
trap stop_devnet EXIT

go build -o "$bulrush" ./cmd/bulrush
# Arguments, such as --base-port, go to the devnet. It exits by itself if it does not become ready.
"$bulrush" devnet --dir "$work_directory/devnet" "$@" &
devnet_pid=$!
until [[ -f $manifest ]]; do
  kill -0 "$devnet_pid" 2>/dev/null || { echo "the devnet exited before it was ready" >&2 && exit 1; }
  sleep 0.2
done
examples/curl.sh "$manifest"
