#!/usr/bin/env bash
# Lints and tests the Node.js examples, then runs them and the curl walk-through against a temporary devnet.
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
genesis_file=$(get_field .genesis_file)
payee=$("$bulrush" address "$(get_field '.accounts[1].key_file')")
# run_payment KEY_FILE NAME [FLAG]... prints the result of the payment NAME.
run_payment() {
  node examples/node/transfer.js --node "$node_url" --node "$(get_field '.validators[2].api_url')" --genesis "$genesis_file" \
    --key "$1" --to "$payee" --amount 1234 --reference "invoice é" --payment-directory "$work_directory/$2" "${@:3}"
}

# Six processes with one key make two equal payments.
for name in first second first second first second; do
  run_payment "$(get_field '.accounts[0].key_file')" "$name" &
done | jq --slurp --exit-status 'length == 6 and all(.outcome == "applied") and (map(.id) | unique | length == 2)'
id=$(run_payment "$(get_field '.accounts[0].key_file')" first | jq -r .id)
"$bulrush" proof "$id" --node "$node_url" --out "$work_directory/proof.json" >/dev/null
"$bulrush" verify "$work_directory/proof.json" --genesis "$genesis_file" --json | jq --exit-status '.amount == 1234 and .reference == "invoice é" and .outcome == "applied"'

# Only most of the latest blocks have a summit proof, so this may take several payments.
for _ in {1..20}; do
  id=$("$bulrush" transfer --node "$node_url" --key "$(get_field '.accounts[0].key_file')" \
    --to "$(get_field '.accounts[1].address')" --amount 1234 --json | jq -r .id)
  "$bulrush" proof "$id" --node "$node_url" --summit --out "$work_directory/summit.json" >/dev/null
  [[ $(jq .version "$work_directory/summit.json") == 1 ]] || break
done
jq --exit-status 'has("certificate")' "$work_directory/proof.json"
jq --exit-status 'has("summit_proof")' "$work_directory/summit.json"
verify_proof() { node examples/node/verify.js "$genesis_file" "$1"; }
for proof_file in "$work_directory"/{proof,summit}.json; do
  expected_threshold=$("$bulrush" verify "$proof_file" --genesis "$genesis_file" --json | jq .threshold_percent)
  verify_proof "$proof_file" | jq --exit-status ".amount == 1234 and .threshold_percent == $expected_threshold"
  jq '.transfer.amount += 1' "$proof_file" >"$work_directory/tampered.json"
  if verify_proof "$work_directory/tampered.json"; then
    echo "verify.js accepted a tampered proof" >&2 && exit 1
  fi
done

# The transfers of a key without an account expire. Once it has funds, the same payment is signed again.
readonly new_key=$work_directory/new.key expired_payment=$work_directory/expired.json
new_address=$("$bulrush" keygen --out "$new_key")
{ run_payment "$new_key" third --expires-in 2 || true; } | jq --exit-status '.status == "expired"'
"$bulrush" transfer --node "$node_url" --key "$new_key" --to "$payee" --amount 1 --expires-in 2s --payment-file "$expired_payment" >/dev/null 2>&1 || true
{ "$bulrush" resolve "$expired_payment" --node "$node_url" --json || true; } | jq --exit-status '.status == "expired"'
"$bulrush" proof --payment-file "$expired_payment" --node "$node_url" --out "$work_directory/expiry.json" || true
{ verify_proof "$work_directory/expiry.json" || true; } | jq --exit-status '.status == "expired" and .threshold_percent >= 33'
"$bulrush" faucet "$new_address" --node "$(get_field .faucet_url)"
run_payment "$new_key" third
echo "The examples passed."
