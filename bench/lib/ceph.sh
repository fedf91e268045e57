# shellcheck shell=bash
# One monitor, one manager, 15 BlueStore OSDs on sparse files and one RADOS gateway. The pools are ISA-L 12+3 and 6+3.

write_ceph_configuration() {
	cat >"$CEPH_CONF" <<CONFIGURATION
[global]
fsid = $1
mon_host = v2:127.0.0.1:3300
public_addr = 127.0.0.1
cluster_addr = 127.0.0.1
ms_bind_msgr1 = false
ms_mon_client_mode = crc
auth_client_required = none
auth_cluster_required = none
auth_service_required = none

run_dir = $stage_directory
admin_socket = $stage_directory/\$name.asok
crash_dir = $stage_directory/logs
log_file = $stage_directory/logs/\$name.daemon.log
mon_cluster_log_file = $stage_directory/logs/cluster.log
mon_data = $stage_directory/data/mon
mgr_data = $stage_directory/data/mgr
osd_data = $stage_directory/data/osd\$id
rgw_data = $stage_directory/data/rgw

# These two only shorten the start.
mgr_initial_modules = iostat
paxos_propose_interval = 0.1

mon_max_pg_per_osd = 1000
osd_crush_chooseleaf_type = 0
osd_pool_default_pg_autoscale_mode = off
osd_pool_default_pg_num = 8
osd_pool_default_pgp_num = 8
bluestore_block_create = true
bluestore_block_size = $(((2048 + size_mib / 2) << 20))
# Virtual disks often claim to be rotational, which would select the slower settings for hard disks.
bluestore_debug_enforce_settings = ssd
osd_op_num_shards = 8
osd_op_num_threads_per_shard = 2
rgw_frontends = beast endpoint=127.0.0.1:7480 tcp_nodelay=1
CONFIGURATION
}

start_ceph_osd() {
	local osd_id
	osd_id=$(</proc/sys/kernel/random/uuid)
	mkdir "$stage_directory/data/osd$1"
	run_in_sandbox ceph osd new "$osd_id" "$1"
	run_in_sandbox ceph-osd --id "$1" --mkfs --osd-uuid "$osd_id"
	start_daemon "osd$1" ceph-osd --foreground --id "$1"
}

has_all_osds() { run_in_sandbox ceph osd stat --format json | jq -e '.num_up_osds == 15'; }

has_only_clean_placement_groups() { run_in_sandbox ceph status --format json | jq -e '[.pgmap.pgs_by_state[].state_name] == ["active+clean"]'; }

# create_ceph_pool POOL DATA_COUNT
create_ceph_pool() {
	run_in_sandbox ceph osd erasure-code-profile set "$1" plugin=isa "k=$2" m=3 crush-failure-domain=osd
	run_in_sandbox ceph osd pool create "$1" 64 64 erasure "$1"
	run_in_sandbox ceph osd pool application enable "$1" rgw
}

start_ceph() {
	local cluster_id placement=(--placement-id default-placement --storage-class STANDARD_IA)
	cluster_id=$(</proc/sys/kernel/random/uuid)
	endpoints=http://127.0.0.1:7480
	export CEPH_CONF=$stage_directory/ceph.conf
	write_ceph_configuration "$cluster_id"
	mkdir "$stage_directory"/data/{mon,mgr,rgw}
	monmaptool --create --fsid "$cluster_id" --addv only '[v2:127.0.0.1:3300]' "$stage_directory/monmap"
	run_in_sandbox ceph-mon --id only --mkfs --monmap "$stage_directory/monmap"
	start_daemon mon ceph-mon --foreground --id only --public-addr v2:127.0.0.1:3300
	wait_until run_in_sandbox ceph --connect-timeout 2 status
	start_daemon mgr ceph-mgr --foreground --id only
	run_in_parallel start_ceph_osd {0..14}
	wait_until has_all_osds
	run_in_sandbox radosgw-admin user create --uid compare --display-name compare --access-key "$AWS_ACCESS_KEY_ID" --secret "$AWS_SECRET_ACCESS_KEY"
	if [[ $1 == wide ]]; then
		create_ceph_pool default.rgw.buckets.data 12
	else
		create_ceph_pool default.rgw.buckets.data 6
		create_ceph_pool wide 12
		run_in_sandbox radosgw-admin zonegroup placement add --rgw-zonegroup default "${placement[@]}"
		run_in_sandbox radosgw-admin zone placement add --rgw-zone default "${placement[@]}" --data-pool wide
	fi
	start_daemon rgw radosgw --foreground --name client.rgw
	wait_until fetch_url "$endpoints"
	wait_until has_only_clean_placement_groups
}

# BlueStore has its own cache instead of the page cache.
prepare_ceph_conversion() { run_in_sandbox ceph tell 'osd.*' cache drop; }

# Ceph deletes the old copies hours later, so its times do not include that.
merge_ceph() { rewrite_objects STANDARD_IA; }
split_ceph() { rewrite_objects STANDARD; }
