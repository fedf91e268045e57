// Package backup copies the metadata of a running cluster to a directory, and restores it onto empty metadata servers.
package backup

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/errkind"
	"restripe/internal/base/keyring"
	"restripe/internal/base/statefile"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/access"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/tablet"
)

const (
	formatVersion    = 1
	manifestFileName = "manifest.json"
	// tabletConcurrency is the number of tablets that are read or written at once.
	tabletConcurrency = 8
)

// Manifest describes a backup. It is written last, so a directory without one is incomplete.
type Manifest struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	// StartedAt precedes the snapshot of every tablet.
	StartedAt time.Time                `json:"started_at"`
	Files     map[tablet.ID]TabletFile `json:"tablets"`
	// MasterKey identifies the key that the backup needs, if any. The backup does not contain it.
	MasterKey keyring.Fingerprint `json:"master_key,omitempty"`
	ring      keyring.Ring
}

// TabletFile describes the file of one tablet.
type TabletFile struct {
	SizeBytes int64  `json:"size_bytes"`
	SHA256    string `json:"sha256"`
}

// CountBytes returns the size of the tablets' files.
func (manifest *Manifest) CountBytes() (byteCount int64) {
	for _, file := range manifest.Files {
		byteCount += file.SizeBytes
	}
	return byteCount
}

// Backup is a directory whose files have been verified.
type Backup struct {
	Manifest
	directory  string
	clusterMap cluster.Delta
	buckets    []bucketmeta.Bucket
	// removedNodeIDs includes the removed nodes that have left clusterMap.
	removedNodeIDs []topology.NodeID
	audit          metadata.SnapshotAudit
	restrictions   cluster.RestrictionLog
}

func getTabletPath(directory string, id tablet.ID) string {
	return filepath.Join(directory, fmt.Sprintf("tablet-%d.v%d", id, formatVersion))
}

// Open verifies every file of the backup in directory.
func Open(directory string) (*Backup, error) {
	backup, path := &Backup{directory: directory}, filepath.Join(directory, manifestFileName)
	encoded, err := statefile.ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errkind.NotFound.Errorf("directory %s holds no complete backup: %s does not exist", directory,
			manifestFileName)
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(encoded, &backup.Manifest); err != nil {
		return nil, errkind.Corrupt.Errorf("parse %s: %w", path, err)
	}
	if backup.FormatVersion != formatVersion {
		return nil, errkind.Invalid.Errorf("%s has format %d, and this binary reads format %d", path,
			backup.FormatVersion, formatVersion)
	}
	if err := backup.verifyFiles(); err != nil {
		return backup, err
	}
	if stale := backup.audit.StaleHomes; len(stale) > 0 {
		return backup, errkind.Corrupt.Errorf("in the backup in %s, tablets %v lack the data of committed objects",
			directory, stale)
	}
	return backup, nil
}

func (backup *Backup) verifyFiles() error {
	var checks errgroup.Group
	checks.SetLimit(tabletConcurrency)
	for id := range backup.Files {
		checks.Go(func() error { return backup.readFile(id, func(io.Reader) error { return nil }) })
	}
	if err := checks.Wait(); err != nil {
		return err
	}
	if _, exists := backup.Files[metadata.RootTablet]; !exists {
		return errkind.Corrupt.Errorf("the backup in %s lacks the root tablet", backup.directory)
	}
	backup.clusterMap, backup.buckets, backup.removedNodeIDs = cluster.Delta{}, nil, nil
	if err := backup.visitRecords(metadata.RootTablet, backup.addRootRecord); err != nil {
		return err
	}
	if config := backup.clusterMap.Config; config == nil || config.FormatVersion < cluster.MinFormatVersion ||
		config.FormatVersion > cluster.FormatVersion {
		return errkind.Invalid.Errorf("the backup in %s has no records of format %d to %d", backup.directory,
			cluster.MinFormatVersion, cluster.FormatVersion)
	}
	for _, entry := range backup.clusterMap.Tablets {
		if _, exists := backup.Files[entry.ID]; entry.IsReady && !exists {
			return errkind.Corrupt.Errorf("the backup in %s lacks tablet %d, which its cluster map lists",
				backup.directory, entry.ID)
		}
	}
	return backup.auditSnapshots()
}

// auditSnapshots compares the object tablets with the root and with each other.
func (backup *Backup) auditSnapshots() (err error) {
	buckets := map[bucketmeta.BucketID]*bucketmeta.Bucket{}
	for index, bucket := range backup.buckets {
		buckets[bucket.ID] = &backup.buckets[index]
	}
	audits := map[tablet.ID]*metadata.TabletAudit{}
	var scans errgroup.Group
	scans.SetLimit(tabletConcurrency)
	for id := range backup.Files {
		if id != metadata.RootTablet {
			audit := metadata.NewTabletAudit(id, buckets)
			audits[id] = audit
			scans.Go(func() error { return backup.visitRecords(id, audit.AddRecord) })
		}
	}
	if err := scans.Wait(); err != nil {
		return err
	}
	backup.audit, err = metadata.CompareSnapshots(buckets, audits)
	return err
}

func (backup *Backup) addRootRecord(record tablet.Record) error {
	bucket, isBucket, err := bucketmeta.ParseBucketRecord(record)
	if isBucket {
		backup.buckets = append(backup.buckets, bucket)
		return err
	}
	if ring, isRing, err := access.ParseRingRecord(record); isRing {
		backup.ring, backup.MasterKey = ring, ring.GetMasterKey()
		return err
	}
	if log, isLog, err := access.ParseRestrictionRecord(record); isLog {
		backup.restrictions = log
		return err
	}
	if id, isRemovedNode := membership.ParseRemovedNodeRecord(record); isRemovedNode {
		backup.removedNodeIDs = append(backup.removedNodeIDs, id)
	}
	_, err = mapstore.AddMapRecord(&backup.clusterMap, record)
	return err
}

// visitRecords fails after the last record if the file has changed since Open.
func (backup *Backup) visitRecords(id tablet.ID, visit func(tablet.Record) error) error {
	return backup.readFile(id, func(input io.Reader) error { return tablet.ReadExport(input, visit) })
}

// readFile passes the file of a tablet to read, and then compares all of it with the manifest.
func (backup *Backup) readFile(id tablet.ID, read func(io.Reader) error) error {
	file, err := os.Open(getTabletPath(backup.directory, id))
	if err != nil {
		return err
	}
	defer file.Close()
	digest := newFileDigest()
	if err := read(io.TeeReader(file, digest)); err != nil {
		return err
	}
	if _, err := io.Copy(digest, file); err != nil {
		return err
	}
	switch actual, expected := digest.describeFile(), backup.Files[id]; {
	case actual.SizeBytes != expected.SizeBytes:
		return errkind.Corrupt.Errorf("%s has %d bytes, expected %d", file.Name(), actual.SizeBytes, expected.SizeBytes)
	case actual != expected:
		return errkind.Corrupt.Errorf("%s has the SHA-256 checksum %s, expected %s", file.Name(), actual.SHA256,
			expected.SHA256)
	}
	return nil
}

// fileDigest computes a TabletFile from the bytes that are written to it.
type fileDigest struct {
	hash      hash.Hash
	byteCount int64
}

func newFileDigest() *fileDigest { return &fileDigest{hash: sha256.New()} }

func (digest *fileDigest) Write(data []byte) (int, error) {
	digest.byteCount += int64(len(data))
	return digest.hash.Write(data)
}

func (digest *fileDigest) describeFile() TabletFile {
	return TabletFile{SizeBytes: digest.byteCount, SHA256: hex.EncodeToString(digest.hash.Sum(nil))}
}
