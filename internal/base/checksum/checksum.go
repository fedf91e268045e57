// Package checksum computes the S3 additional checksums, and combines those of parts into that of an object.
package checksum

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"hash"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/crc64nvme"
	"github.com/zeebo/xxh3"
)

// CRC64NVME is the one algorithm without a composite form.
const CRC64NVME = "CRC64NVME"

type algorithm struct {
	newHash func() hash.Hash
	// polynomial is in reversed bit order, and is 0 for an algorithm that is not a CRC.
	polynomial uint64
}

var algorithms = map[string]algorithm{
	"CRC32":   {func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE},
	"CRC32C":  {func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }, crc32.Castagnoli},
	CRC64NVME: {func() hash.Hash { return crc64nvme.New() }, crc64nvme.NVME},
	"SHA1":    {sha1.New, 0},
	"SHA256":  {sha256.New, 0},
	"SHA512":  {sha512.New, 0},
	"MD5":     {md5.New, 0},

	"XXHASH64":  {func() hash.Hash { return xxhash.New() }, 0},
	"XXHASH3":   {func() hash.Hash { return xxh3.New() }, 0},
	"XXHASH128": {func() hash.Hash { return xxh3.New128() }, 0},
}

// Algorithms lists the upper-case S3 names of the supported algorithms. Every algorithmName parameter is one of them.
var Algorithms = slices.Sorted(maps.Keys(algorithms))

// NewHash returns an empty hash.
func NewHash(algorithmName string) hash.Hash { return algorithms[algorithmName].newHash() }

// IsCRC reports whether the checksum of concatenated parts follows from the checksums of the parts.
func IsCRC(algorithmName string) bool { return algorithms[algorithmName].polynomial != 0 }

// EncodeSum returns the value of a hash in the base64 form of S3.
func EncodeSum(hash hash.Hash) string { return base64.StdEncoding.EncodeToString(hash.Sum(nil)) }
