package server

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/cluster/voterplan"
	"restripe/internal/server/nodedisk"
)

const (
	rootFileName      = nodedisk.RootFileName
	rootFormatVersion = 1
	rootSaveInterval  = 200 * time.Millisecond
)

// rootFileContent is stored as CBOR, after the big-endian CRC-32 of that encoding.
type rootFileContent struct {
	FormatVersion int                `cbor:"1,keyasint"`
	Record        cluster.RootRecord `cbor:"2,keyasint"`
	// Witnesses is empty until the node has had a map.
	Witnesses []topology.Peer `cbor:"3,keyasint,omitempty"`
}

// rootFile keeps what a node knows about the root tablet across restarts.
type rootFile struct {
	directory nodeDirectory
	cluster   *mapclient.Client
	// contentAtStart is zero if there was no file.
	contentAtStart rootFileContent
	// wasCorrupt means that contentAtStart is zero although the node has known a record.
	wasCorrupt    bool
	recordChanges chan struct{}
}

// loadRootFile announces the stored record to client.
func loadRootFile(directory nodeDirectory, client *mapclient.Client) (*rootFile, error) {
	file := &rootFile{directory: directory, cluster: client, recordChanges: make(chan struct{}, 1)}
	encoded, err := directory.readFile(rootFileName)
	if err == nil {
		file.contentAtStart, err = decodeRootFile(encoded)
	}
	file.wasCorrupt = errors.Is(err, errkind.Corrupt)
	if file.wasCorrupt {
		slog.Warn("ignoring a corrupt file, which the root's next probe replaces", "path",
			filepath.Join(directory.path, rootFileName), "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w", filepath.Join(directory.path, rootFileName), err)
	}
	client.JoinInitialization(file.contentAtStart.Record.InitializationID)
	client.AnnounceRoot(file.contentAtStart.Record)
	return file, nil
}

func encodeRootFile(content rootFileContent) []byte {
	encoded := codec.Encode(content)
	return append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(encoded)), encoded...)
}

func decodeRootFile(encoded []byte) (rootFileContent, error) {
	if len(encoded) <= crc32.Size || binary.BigEndian.Uint32(encoded) != crc32.ChecksumIEEE(encoded[crc32.Size:]) {
		return rootFileContent{}, errkind.Corrupt.Errorf("the checksum is wrong")
	}
	content, err := codec.Decode[rootFileContent](encoded[crc32.Size:])
	if content.FormatVersion != rootFormatVersion {
		return content, errkind.Invalid.Errorf("the file has format %d, and this binary reads format %d",
			content.FormatVersion, rootFormatVersion)
	}
	return content, err
}

// addRecord does not wait for the disk.
func (file *rootFile) addRecord(record cluster.RootRecord) {
	if file.cluster.AnnounceRoot(record) {
		select {
		case file.recordChanges <- struct{}{}:
		default:
		}
	}
}

// saveChanges rewrites the file whenever the record or the witnesses have changed, until ctx ends.
func (file *rootFile) saveChanges(ctx context.Context) {
	saved := file.contentAtStart
	clock.RunPeriodically(ctx, "store the root's members", rootSaveInterval, func(ctx context.Context) error {
		clusterMap, mapChanged := file.cluster.WatchMap()
		content := rootFileContent{
			FormatVersion: rootFormatVersion, Record: file.cluster.GetRootRecord(), Witnesses: saved.Witnesses,
		}
		if clusterMap.Version != 0 {
			content.Witnesses = voterplan.ListRootWitnesses(clusterMap)
		}
		if content.Record.GetVersion() != saved.Record.GetVersion() ||
			!slices.Equal(content.Witnesses, saved.Witnesses) {
			if err := file.directory.replaceFile(rootFileName, encodeRootFile(content)); err != nil {
				return err
			}
			saved = content
		}
		select {
		case <-ctx.Done():
		case <-mapChanged:
		case <-file.recordChanges:
		}
		return nil
	})
}
