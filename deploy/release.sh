#!/usr/bin/env bash
# Builds release archives of the committed tree, and their checksums.
# Usage: deploy/release.sh [OUTPUT_DIRECTORY [OS/ARCH...]]
set -euo pipefail

repository=$(git -C "$(dirname "${BASH_SOURCE[0]}")" rev-parse --show-toplevel)
mkdir -p "${1:-$repository/dist}"
output_directory=$(cd "${1:-$repository/dist}" && pwd)
platforms=("${@:2}")
((${#platforms[@]} > 0)) || platforms=(linux/amd64 linux/arm64 darwin/arm64)

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
# A clone excludes uncommitted changes and lets the Go toolchain record the version.
git clone --quiet "$repository" "$staging_directory/source"
cd "$staging_directory/source"
version=$(go run -buildvcs=true ./cmd/bulrush version | cut -d ' ' -f 2)

archives=()
for platform in "${platforms[@]}"; do
  name=bulrush-$version-${platform/\//-}
  mkdir "$staging_directory/$name"
  CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build -buildvcs=true -trimpath -o "$staging_directory/$name/" ./cmd/bulrush
  git ls-files -z -- ':(glob)*.md' docs deploy examples journal scenarios typescript '*.proto' internal/payments/proof/testdata |
    tar -c --null -T - | tar -x -C "$staging_directory/$name"
  tar -czf "$output_directory/$name.tar.gz" -C "$staging_directory" "$name"
  archives+=("$name.tar.gz")
done
cd "$output_directory"
shasum -a 256 "${archives[@]}" | tee "bulrush-$version.sha256"
