# shellcheck shell=bash
# One process with 15 directories as drives, so it has no network cost. All stripes of an erasure set have the
# same width, so the narrow profile is 10+5, which has the overhead of 6+3.

start_minio() {
	local standard_parity_count=3
	[[ $1 == wide ]] || standard_parity_count=5
	endpoints=http://127.0.0.1:9000
	# MINIO_CI_CD allows drives on the root file system.
	start_daemon minio env MINIO_CI_CD=1 MINIO_UPDATE=off MINIO_BROWSER=off \
		"MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID" "MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY" \
		"MINIO_STORAGE_CLASS_STANDARD=EC:$standard_parity_count" MINIO_STORAGE_CLASS_RRS=EC:3 \
		minio server --address 127.0.0.1:9000 "$stage_directory/data/{1...15}"
	wait_until fetch_url --fail "$endpoints/minio/health/cluster"
}

merge_minio() { rewrite_objects REDUCED_REDUNDANCY; }
split_minio() { rewrite_objects STANDARD; }
