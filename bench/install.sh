#!/usr/bin/env bash
# Installs what compare.sh needs: Ceph and the tools from Debian 12, MinIO and SeaweedFS from conda-forge.
set -euo pipefail
package_directory=$(cd "$(dirname "$0")/.." && pwd)/.cache/bench

apt-get update -qq
DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends \
	ceph-common ceph-mgr ceph-mon ceph-osd radosgw curl fio gnuplot-nox iperf iproute2 jq
if [[ ! -x $package_directory/bin/weed || ! -x $package_directory/bin/minio ]]; then
	micromamba create --yes --quiet --prefix "$package_directory" --channel conda-forge \
		minio-server=2025.01.20.14.49.07 seaweedfs=4.18
fi
