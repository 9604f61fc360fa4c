#!/usr/bin/env bash
# Runs nginx.conf and haproxy.cfg in front of a temporary devnet on loopback, and pays through each.
# Usage: deploy/test-proxies.sh BASE_PORT. Needs Go, nginx, haproxy, curl, jq and OpenSSL.
set -euo pipefail
deploy_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
readonly deploy_directory base_port=$1 nginx_port=$(($1 + 20)) haproxy_port=$(($1 + 21))

work_directory=$(mktemp -d)
process_ids=()
stop_processes() {
  kill "${process_ids[@]}" 2>/dev/null || true
  wait
  rm -rf "$work_directory"
}
trap stop_processes EXIT

# wait_until repeats a command for up to two minutes.
wait_until() {
  for _ in {1..600}; do
    "$@" >/dev/null 2>&1 && return
    sleep 0.2
  done
  "$@"
}

# adapt_example prints the example $1 with the devnet's first two nodes, the port $2 and the test's certificate.
adapt_example() {
  sed -e "s|10.0.0.1:7101|127.0.0.1:$((base_port + 1))|; s|10.0.0.2:7101|127.0.0.1:$((base_port + 4))|" \
    -e "s|:\?443 ssl|127.0.0.1:$2 ssl|; s|/etc/bulrush|$work_directory|" "$deploy_directory/$1"
}

# check_proxy pays through the proxy at port $1. The payment file makes a repetition on a busy machine safe.
check_proxy() {
  local url=https://127.0.0.1:$1 payment_file=payment-$1-$2.json path
  local node_flags=(--node "$url" --tls-ca certificate.pem --genesis devnet/genesis.json)
  wait_until ./bulrush transfer "${node_flags[@]}" --key devnet/accounts/account-0.key --to "$recipient" --amount 5 --payment-file "$payment_file"
  wait_until ./bulrush account "${node_flags[@]}" "$recipient"
  wait_until curl -fsS --http1.1 --cacert certificate.pem --json '{}' "$url/bulrush.v1.BulrushService/GetStatus"
  # A node gives 200 or 405 for these. They have no body, because curl fails if a refusal resets its HTTP/2 upload.
  for path in "" bulrush.v1.BulrushService/ListPeers bulrush.v1.BulrushService/%4cistPeers; do
    [[ $(curl -s -o /dev/null -w '%{http_code}' --cacert certificate.pem "$url/$path") == 404 ]]
  done
  echo "ok: port $1, $2"
}

go build -C "$deploy_directory/.." -o "$work_directory/bulrush" ./cmd/bulrush
cd "$work_directory"
./bulrush devnet --dir devnet --base-port "$base_port" >devnet.log &
process_ids+=($!)
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1 -subj /CN=test -addext subjectAltName=IP:127.0.0.1 \
  -keyout key.pem -out certificate.pem 2>/dev/null
cat certificate.pem key.pem >combined.pem
adapt_example haproxy.cfg "$haproxy_port" >test-haproxy.cfg
{
  echo 'daemon off; master_process off; pid nginx.pid; events {} http { access_log off;'
  printf '%s_temp_path temporary;\n' client_body proxy fastcgi uwsgi scgi
  adapt_example nginx.conf "$nginx_port"
  echo '}'
} >test-nginx.conf
wait_until test -f devnet/devnet.json
recipient=$(jq -r '.accounts[1].address' devnet/devnet.json)
nginx -p "$work_directory" -c test-nginx.conf -e nginx.log &
process_ids+=($!)
haproxy -q -db -f test-haproxy.cfg &
process_ids+=($!)

check_proxy "$nginx_port" both-nodes
check_proxy "$haproxy_port" both-nodes
kill -KILL "$(jq '.validators[0].pid' devnet/devnet.json)"
check_proxy "$nginx_port" one-node
check_proxy "$haproxy_port" one-node
