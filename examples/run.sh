#!/usr/bin/env bash
# Lints the Node.js example, then runs it and the curl walk-through against a temporary devnet.
# Needs Go, Node.js 20 with npm, curl, jq, xxd and OpenSSL 3.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

(cd examples/node && npm ci --no-audit --no-fund && npm run check)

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
get_field() { jq -r "$1" "$manifest"; }

examples/curl.sh "$manifest"

node_url=$(get_field '.validators[1].api_url')
id=$(node examples/node/transfer.js "$node_url" "$(get_field .chain_id)" "$(get_field '.accounts[0].key_file')" "$(get_field '.accounts[1].address')" 1234 | jq -r .id)
"$bulrush" proof "$id" --node "$node_url" --out "$work_directory/proof.json" >/dev/null
"$bulrush" verify "$work_directory/proof.json" --genesis "$(get_field .genesis_file)" --json | jq --exit-status '.amount == 1234 and .outcome == "applied"'
echo "The examples passed."
