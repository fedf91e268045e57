package liveness

import (
	"context"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/rpc"
	"restripe/internal/storage"
	"restripe/internal/tablet"
)

// CheckNodes probes all nodes now, and returns those that the map lists as up but that did not answer in its epoch.
const CheckNodes tablet.Method[time.Duration, []topology.NodeID] = "coordinator.CheckNodes"

// ProbeNode is served by every node. The coordinator's probes are the cluster's only heartbeats.
const ProbeNode rpc.Method[ProbeRequest, ProbeReply] = "coordinator.ProbeNode"

// ErrDiskFailed is the answer to the failure detector of a node that runs without a working disk.
const ErrDiskFailed errkind.Kind = "disk failed"

// ProbePeer makes a node probe another, and returns whether that one answered, also in large packets.
const ProbePeer rpc.Method[topology.Peer, bool] = "coordinator.ProbePeer"

// HandleProbeRequests makes server probe other nodes through client, as a delegate, a witness or the caller of a link.
func HandleProbeRequests(server *rpc.Server, client *rpc.Client) {
	probeGroupMethod.Handle(server, (&prober{client: client}).probeGroup)
	ProbePeer.Handle(server, func(ctx context.Context, peer topology.Peer) (bool, error) {
		_, err := callWhileReachable(ctx, client, peer, ProbeRequest{})
		return !isUnanswered(err) && client.CanExchangeLargePackets(ctx, peer), ctx.Err()
	})
}

// ProbeRequest carries the limits that a node enforces, so that storage nodes need no copy of the map.
type ProbeRequest struct {
	// Caps is nil unless the caller is the failure detector.
	Caps *Caps `cbor:"1,keyasint,omitempty"`
	// IsFromWitness is set by the receiver, if the caller may test the node but not set its Caps.
	IsFromWitness bool `cbor:"-"`
	// LastRoundTrip is that of the caller's previous probe, or 0 if that has failed.
	LastRoundTrip time.Duration `cbor:"9,keyasint,omitempty"`
	// MapVersion, if not 0, is the latest version of the cluster map. It spares the node from polling for it.
	MapVersion uint64 `cbor:"2,keyasint,omitempty"`
	// MustSyncMap makes the node read the latest map before it answers.
	MustSyncMap bool `cbor:"3,keyasint,omitempty"`
	// LinkBroker, unless it is zero, divides the link of the node's host; see package linkshare.
	LinkBroker topology.Peer `cbor:"230,keyasint,omitzero"`
	// Root is nil if the node's last reply has shown that it has this record.
	Root *cluster.RootRecord `cbor:"31,keyasint,omitempty"`
	// LineageHead is that of the root, with its IssuerID. It is zero if the node's last reply has shown that count of
	// moved bytes.
	LineageHead storage.Lineage `cbor:"60,keyasint,omitzero"`
}

// Caps are fractions of a node's link.
type Caps struct {
	Conversion, Repair float64
	// Pause holds conversion jobs, also those whose leader has failed.
	Pause cluster.Pause `cbor:",omitzero"`
}

// ProbeReply describes a running node.
type ProbeReply struct {
	Info cluster.NodeInfo `cbor:"1,keyasint"`
	DiskIdentity
	// Traffic is counted from the start of the process.
	Traffic ClassTraffic `cbor:"3,keyasint,omitzero"`
	// UnansweredPeers are the nodes that this one may be unable to reach.
	UnansweredPeers []topology.NodeID `cbor:"4,keyasint,omitempty"`
	// RecoveredTablets are those whose replica on the node has data, can vote freely, and can sync its log.
	RecoveredTablets []tablet.ID `cbor:"6,keyasint,omitempty"`
	// UnixMilliseconds is the time of the node's own wall clock.
	UnixMilliseconds int64 `cbor:"10,keyasint,omitempty"`
	// LineageHead is that of the root, as a storage node has last seen it.
	LineageHead storage.Lineage `cbor:"60,keyasint,omitzero"`
	// RootVersion is that of the node's cluster.RootRecord.
	RootVersion cluster.RootVersion `cbor:"31,keyasint,omitzero"`
	Disk        DiskReport          `cbor:"21,keyasint,omitzero"`
	// CertificateFailure is empty unless the S3 certificate of the node is outside its validity period.
	CertificateFailure string `cbor:"20,keyasint,omitempty"`
	// HasValidLeaf means that CertificateFailure concerns an issuer, which clients may not need. It needs release.Level5.
	HasValidLeaf bool `cbor:"1410,keyasint,omitempty"`
	// MasterKeyFailure is empty unless the node is a gateway whose file lacks the cluster's master key.
	MasterKeyFailure string `cbor:"260,keyasint,omitempty"`
	// IsLocked means that this gateway has not opened the cluster's key before MasterKeyFailure either, so it refuses
	// all requests. It needs release.Level5.
	IsLocked bool `cbor:"1290,keyasint,omitempty"`
}

// ClassTraffic is the traffic of the background classes.
type ClassTraffic struct {
	Conversion volumemeta.Traffic `cbor:"1,keyasint,omitzero"`
	Repair     volumemeta.Traffic `cbor:"2,keyasint,omitzero"`
	Scrub      volumemeta.Traffic `cbor:"3,keyasint,omitzero"`
	// ConversionReceivedBytes are also in the NetworkBytes of their senders.
	ConversionReceivedBytes int64 `cbor:"4,keyasint,omitempty"`
}

// AddDifference adds later minus earlier to total, except for ConversionReceivedBytes.
func (total *ClassTraffic) AddDifference(later, earlier ClassTraffic) {
	total.Conversion = total.Conversion.AddTraffic(later.Conversion).SubtractTraffic(earlier.Conversion)
	total.Repair = total.Repair.AddTraffic(later.Repair).SubtractTraffic(earlier.Repair)
	total.Scrub = total.Scrub.AddTraffic(later.Scrub).SubtractTraffic(earlier.Scrub)
}

// DiskIdentity is what a node's directory stores about its membership.
type DiskIdentity struct {
	// HasJoined is true if the node has ever been registered.
	HasJoined bool `cbor:"2,keyasint"`
	// InitializationID is that of the root that has last registered the node, or 0 if that is unknown.
	InitializationID cluster.InitializationID `cbor:"130,keyasint,omitempty"`
	// IsReplacement means that the disk has been formatted for the node's current name.
	IsReplacement bool `cbor:"131,keyasint,omitempty"`
	// UncheckedMounts are the node's mounts between a format that no seed has checked and the next registration. They
	// matter only beside recorded mounts, which need release.Level5.
	UncheckedMounts cluster.Mounts `cbor:"571,keyasint,omitzero"`
}

// SlowDiskCallDuration is the duration from which a call on a shard disk counts towards DiskReport.IsSlow.
const SlowDiskCallDuration = time.Second

// DiskReport holds the conditions of a node's disks that do not make it down.
type DiskReport struct {
	IsSlow   bool         `cbor:"1,keyasint,omitempty"`
	Refusals DiskRefusals `cbor:"150,keyasint,omitzero"`
}

// DiskRefusals holds the error with which each disk of a node refuses new files or writes although bytes are free.
type DiskRefusals struct {
	Shards   string `cbor:"1,keyasint,omitempty" json:"shards,omitempty"`
	Journal  string `cbor:"2,keyasint,omitempty" json:"journal,omitempty"`
	Metadata string `cbor:"3,keyasint,omitempty" json:"metadata,omitempty"`
}
