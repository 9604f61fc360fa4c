#!/usr/bin/env bash
# Walks through the JSON API of a running devnet with curl, jq, xxd and OpenSSL 3. It trusts the node.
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

# format_address PREFIX KEY prints the Bech32m address of a public key in hex. Programs use a library for this.
format_address() {
  local -r alphabet=qpzry9x8gf2tvdw0s3jn54khce6mua7l digits=${2}0 generator=(0x3b6a57b2 0x26508e6d 0x1ea119fa 0x3d4233dd 0x2a1462b3)
  local high_bits=() low_bits=() symbols=() checksum=1 index code symbol overflow
  for ((index = 0; index < ${#1}; index++)); do
    printf -v code %d "'${1:index:1}"
    high_bits+=($((code >> 5))) low_bits+=($((code & 31)))
  done
  # Five hex digits hold four symbols.
  for ((index = 0; index < 52; index++)); do symbols+=($((16#${digits:5 * (index >> 2):5} >> (15 - 5 * (index & 3)) & 31))); done
  for symbol in "${high_bits[@]}" 0 "${low_bits[@]}" "${symbols[@]}" 0 0 0 0 0 0; do
    overflow=$((checksum >> 25)) checksum=$(((checksum & 0x1ffffff) << 5 ^ symbol))
    for index in {0..4}; do checksum=$((checksum ^ (overflow >> index & 1) * generator[index])); done
  done
  for index in {5..0}; do symbols+=($(((checksum ^ 0x2bc830a3) >> 5 * index & 31))); done
  printf %s1 "$1"
  for symbol in "${symbols[@]}"; do printf %s "${alphabet:symbol:1}"; done
}

# sign_transfer AMOUNT EXPIRES_AT REFERENCE sets id and request. The random payment id makes each call another payment.
sign_transfer() {
  local -r payment_id=$(openssl rand -hex 8) reference=$(printf %s "$3" | xxd -p -c 32)
  local -r padded_reference=$(printf '%02x%-64s' $((${#reference} / 2)) "$reference" | tr ' ' 0)
  id=$(printf '12%s%s%s%016x%s%016x%016x%s' "$chain_id" "$sender" "$recipient" "$1" "$payment_id" "$2" "$fee" "$padded_reference" |
    xxd -r -p | openssl dgst -sha256 -binary | xxd -p -c 32)
  printf '0e%s' "$id" | xxd -r -p >"$work_directory/message"
  request=$(jq --null-input --compact-output --arg sender "$sender" --arg recipient "$recipient" --arg amount "$1" \
    --arg payment_id "$(printf %u "0x$payment_id")" --arg expires_at "$2" --arg max_fee "$fee" --arg reference "$3" \
    --arg signature "$(openssl pkeyutl -sign -inkey "$work_directory/key.pem" -rawin -in "$work_directory/message" | xxd -p -c 64)" \
    '{transfers: [$ARGS.named]}')
}

# 1. The node is voting on the expected chain, and states the fee and an expiry.
call_method GetStatus '{}' | expect_json ".state == \"voting\" and .chain_id == \"$chain_id\""
parameters=$(call_method GetTransferParameters '{}')
fee=$(jq -r .fee <<<"$parameters")

# 2. An address is an Ed25519 public key with the network's prefix and a checksum. The faucet creates its account.
openssl genpkey -algorithm ed25519 -out "$work_directory/key.pem"
sender=$(openssl pkey -in "$work_directory/key.pem" -pubout -outform DER | tail -c 32 | xxd -p -c 32)
sender_address=$(format_address "$(jq -r .address_prefix <<<"$parameters")" "$sender")
call_method RequestFunds "{\"address\":\"$sender_address\"}" | expect_json '.result.outcome == "applied"'

# 3. Signing needs no read of the account. Hex is accepted for the recipient, because its account exists.
sign_transfer 2500 "$(call_method GetTransferParameters '{}' | jq -r .expires_at)" "invoice 42"

# 4. Submit waits until the transfer is final. A resend returns the same position and moves nothing.
height=$(call_method Submit "$request" | jq --exit-status -r '.results[0] | select(.outcome == "applied") | .height')
call_method Submit "$request" | expect_json ".results[0].id == \"$id\" and .results[0].height == \"$height\""

# 5. Find it by id, in its block, with its proof, and in the archive node's history.
call_method LookupTransfer "{\"id\":\"$id\"}" | expect_json '.result.status == "final"'
call_method ReadBlocks "{\"range\":{\"from_height\":$height,\"to_height\":$height}}" | expect_json "any(.blocks[0].entries[]; .id == \"$id\")"
call_method GetProof "{\"id\":\"$id\"}" | expect_json '.commit_chain.certificate != null'
archive_url=$(jq -r '.archive.api_url' "$manifest")
call_method ReadBlocks "{\"range\":{\"from_height\":$height,\"to_height\":$height,\"headers_only\":true},\"wait_ms\":30000}" "$archive_url" | expect_json '.blocks | length == 1'
call_method ListAccountTransfers "{\"address\":\"$sender_address\"}" "$archive_url" | expect_json '.entries | length == 2'

# 6. A transfer that no block orders in time is expired, with a proof. Only then may its payment be signed again.
expires_at=$(($(jq -r .block_time_ms <<<"$parameters") / 1000))
sign_transfer 2500 "$expires_at" "invoice 43"
call_method Submit "$request" | expect_json '.results[0].status == "expired"'
call_method GetExpiryProofs "{\"transfers\":[{\"id\":\"$id\",\"expires_at\":$expires_at}]}" | expect_json '.proofs[0].absence != ""'

# 7. An invalid request gets a code and a message that names the field.
call_method GetAccount '{"address":"abc"}' | expect_json '.code == "invalid_argument"'
