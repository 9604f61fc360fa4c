#!/usr/bin/env bash
# Walks through the JSON API of a running devnet with curl, jq, xxd and OpenSSL 3.
# Usage: examples/curl.sh DIR/devnet.json
set -euo pipefail

readonly manifest=${1:?usage: curl.sh DIR/devnet.json}
node_url=$(jq -r '.faucet_url' "$manifest")
chain_id=$(jq -r '.chain_id' "$manifest")
recipient=$(jq -r '.accounts[0].address' "$manifest")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# call_method METHOD REQUEST [URL] prints the response, and logs both to standard error.
call_method() {
  local url=${3:-$node_url}/bulrush.v1.BulrushService/$1 response
  printf "\n\$ curl %s --json '%s'\n" "$url" "$2" >&2
  response=$(curl --silent --show-error --max-time 60 "$url" --header 'Content-Type: application/json' --data "$2")
  printf '%.600s\n' "$response" >&2
  printf '%s\n' "$response"
}

# expect_json FILTER fails unless the jq filter is true for standard input.
expect_json() {
  jq --exit-status "$1" >/dev/null || { echo "the response does not satisfy: $1" >&2 && return 1; }
}

# 1. The node is voting on the expected chain.
call_method GetStatus '{}' | expect_json ".state == \"voting\" and .chain_id == \"$chain_id\""

# 2. An address is a raw Ed25519 public key in hex. The faucet creates its account.
openssl genpkey -algorithm ed25519 -out "$work_directory/key.pem"
sender=$(openssl pkey -in "$work_directory/key.pem" -pubout -outform DER | tail -c 32 | xxd -p -c 32)
call_method RequestFunds "{\"address\":\"$sender\"}" | expect_json '.result.outcome == "applied"'
nonce=$(call_method GetAccount "{\"address\":\"$sender\",\"wait_for_new_blocks\":true}" | jq -r .nonce)

# 3. The id is SHA-256(0x0d, chain id, sender, recipient, amount, nonce). The signature covers (0x0e, id).
readonly amount=2500
id=$(printf '0d%s%s%s%016x%016x' "$chain_id" "$sender" "$recipient" "$amount" "$nonce" | xxd -r -p | openssl dgst -sha256 -binary | xxd -p -c 32)
printf '0e%s' "$id" | xxd -r -p >"$work_directory/message"
signature=$(openssl pkeyutl -sign -inkey "$work_directory/key.pem" -rawin -in "$work_directory/message" | xxd -p -c 64)
request="{\"transfers\":[{\"sender\":\"$sender\",\"recipient\":\"$recipient\",\"amount\":$amount,\"nonce\":$nonce,\"signature\":\"$signature\"}]}"

# 4. Submit waits until the transfer is final. A resend returns the same position and moves nothing.
height=$(call_method Submit "$request" | jq --exit-status -r '.results[0] | select(.outcome == "applied") | .height')
call_method Submit "$request" | expect_json ".results[0].id == \"$id\" and .results[0].height == \"$height\""

# 5. Find it by id, in its block, with its proof, and in the archive node's history.
call_method LookupTransfer "{\"id\":\"$id\"}" | expect_json '.result.status == "final"'
call_method ReadBlocks "{\"range\":{\"from_height\":$height,\"to_height\":$height}}" | expect_json "any(.blocks[0].entries[]; .id == \"$id\")"
call_method GetProof "{\"id\":\"$id\"}" | expect_json '.commit_chain.certificate != null'
archive_url=$(jq -r '.archive.api_url' "$manifest")
call_method ReadBlocks "{\"range\":{\"from_height\":$height,\"to_height\":$height,\"headers_only\":true},\"wait_ms\":30000}" "$archive_url" | expect_json '.blocks | length == 1'
call_method ListAccountTransfers "{\"address\":\"$sender\"}" "$archive_url" | expect_json '.entries | length == 2'

# 6. An invalid request gets a code and a message that names the field.
call_method GetAccount '{"address":"abc"}' | expect_json '.code == "invalid_argument"'
