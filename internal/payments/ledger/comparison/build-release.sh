#!/usr/bin/env bash
# Builds these benchmarks, without Pebble, against the ledger of commit c0ae835.
# Usage: build-release.sh OUTPUT_FILE
set -euo pipefail
output_file=$(realpath "$1")
cd "$(dirname "$0")"
release_directory=$(mktemp -d)
trap 'rm -rf "$release_directory"' EXIT

git -C "$(git rev-parse --show-toplevel)" archive c0ae835 | tar -x -C "$release_directory"
mkdir "$release_directory/internal/comparison"
for name in cache ledger store traffic; do
  # That commit has other import paths, and serves only whole chunks.
  sed -E 's#internal/(payments|testing)/#internal/#; s#ReadSnapshotChunk\((.*), 0\)#ReadSnapshotChunk(\1)#' \
    "${name}_test.go" >"$release_directory/internal/comparison/${name}_test.go"
done
go -C "$release_directory" test -c -o "$output_file" ./internal/comparison
