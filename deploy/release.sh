#!/usr/bin/env bash
# Usage: deploy/release.sh OUTPUT_DIRECTORY [ARCHITECTURE...]
# Builds one archive with a static binary per architecture (default: amd64 and arm64), and SHA256SUMS.
set -euo pipefail

if [[ -z ${1:-} ]]; then
	echo "usage: $0 OUTPUT_DIRECTORY [ARCHITECTURE...]" >&2
	exit 1
fi
mkdir -p "$1"
output_directory=$(realpath "$1")
shift
(($#)) || set -- amd64 arm64
cd "$(dirname "$0")/.."
export CGO_ENABLED=0 GOOS=linux
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

# Prints the licences and notices of Go and of every linked package. It fails on a module without one, or with a GNU licence.
print_notices() {
	local module module_directory directory path
	local -A is_visited=()
	printf '==== Go\n\n'
	cat "$(go env GOROOT)/LICENSE" 2>/dev/null || cat "$(go env GOROOT)/../LICENSE"
	go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}}@{{.Version}}|{{.Dir}}|{{$.Dir}}{{end}}{{end}}' ./cmd/restripe | sort -u |
		while IFS='|' read -r module module_directory directory; do
			if [[ -z $(find "$module_directory" -maxdepth 1 -iregex '.*/\(un\)?\(licen[cs]e\|copying\)[^/]*') ]]; then
				echo "module $module has no licence file" >&2
				return 1
			fi
			# A package may have a licence of its own, or inherit that of a parent directory.
			while [[ $directory == "$module_directory"* && -z ${is_visited[$directory]:-} ]]; do
				is_visited[$directory]=1
				while read -r path; do
					if grep -qE 'GNU (AFFERO |LESSER )?GENERAL PUBLIC LICENSE' "$path"; then
						echo "module $module has a GNU licence in $path" >&2
						return 1
					fi
					printf '\n==== %s%s\n\n' "$module" "${path#"$module_directory"}"
					cat "$path"
				done < <(find "$directory" -maxdepth 1 -type f -iregex '.*/\(un\)?\(licen[cs]e\|copying\|notice\)[^/]*' ! -name '*.go' | sort)
				directory=$(dirname "$directory")
			done
		done
}

host_binary=$staging_directory/restripe
build_binary() { go build -buildvcs=auto -trimpath -ldflags=-s -o "$1" ./cmd/restripe; }
GOARCH=$(go env GOHOSTARCH) build_binary "$host_binary"
read -r _ _ version _ < <("$host_binary" version)

archives=()
for architecture in "$@"; do
	export GOARCH=$architecture
	name=restripe-${version//[()]/}-linux-$architecture
	root=$staging_directory/$name
	mkdir -p "$root/completions"
	build_binary "$root/restripe"
	print_notices >"$root/THIRD_PARTY_NOTICES"
	for shell in bash zsh fish; do
		"$host_binary" completion "$shell" >"$root/completions/restripe.$shell"
	done
	cp -r --parents LICENSE CHANGELOG.md README.md docs journal deploy/systemd deploy/prometheus "$root"
	tar --create --gzip --file "$output_directory/$name.tar.gz" --directory "$staging_directory" --sort=name --owner=0 --group=0 --numeric-owner --mode=u+rwX,go=rX "$name"
	archives+=("$name.tar.gz")
done
cd "$output_directory"
sha256sum "${archives[@]}" | tee SHA256SUMS
