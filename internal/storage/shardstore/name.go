package shardstore

import (
	"fmt"
	"regexp"
	"strconv"

	"restripe/internal/erasure"
	"restripe/internal/shard"
)

// formatVersion is the only shard file format that this package reads and writes.
const formatVersion = 1

var fileNamePattern = regexp.MustCompile(`^(\d+)-(\d+)(` + shard.PackedSuffix + `)?-(\d+)-([^.]+)\.v(\d+)$`)

// GetFileName returns the name of the shard's file within the store's directory.
func GetFileName(id shard.ID) string { return formatFileName(id, formatVersion) }

func formatFileName(id shard.ID, version uint32) string { return fmt.Sprintf("%s.v%d", id, version) }

// parseFileName reverses formatFileName. It accepts only the canonical form, so each shard has one name.
func parseFileName(name string) (id shard.ID, version uint32, isShardFile bool) {
	fields := fileNamePattern.FindStringSubmatch(name)
	if fields == nil {
		return shard.ID{}, 0, false
	}
	// The comparison with the canonical form rejects a number that is out of range.
	parseNumber := func(text string) uint32 {
		number, _ := strconv.ParseUint(text, 10, 32)
		return uint32(number)
	}
	role, err := erasure.ParseRole(fields[5])
	id = shard.ID{
		Volume: shard.NewVolumeID(parseNumber(fields[1]), parseNumber(fields[2])),
		Number: parseNumber(fields[4]),
		Role:   role,
	}
	if fields[3] != "" {
		id.Volume = id.Volume.SetPackedFlag()
	}
	version = parseNumber(fields[6])
	return id, version, err == nil && formatFileName(id, version) == name
}
