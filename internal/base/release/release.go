// Package release describes this binary, and decides whether it can take part in a cluster.
//
// A format level numbers everything that two releases must agree on: records, files and calls. Every release parses
// Info and Levels of every other, so their fields and tags must never change. See docs/guide/upgrades.md.
package release

import (
	"cmp"
	"fmt"
	"runtime/debug"

	"restripe/internal/base/errkind"
)

// Level is a format level. 0 means unknown.
type Level int

const (
	// MinLevel is the oldest level whose formats this binary can write. It reads the data of all earlier ones.
	MinLevel Level = 4
	// MaxLevel is the newest level that this binary knows.
	MaxLevel Level = Level5
	// Level5 has the fields, files and calls that docs/reference/formats.md marks as "level 5".
	Level5 Level = 5
)

// ErrIncompatible means that a binary does not support the format level of its cluster or peer.
const ErrIncompatible errkind.Kind = "incompatible release"

// version is for builds outside a repository: -ldflags '-X restripe/internal/base/release.version=v1.2.3'.
var version string

// Info describes a binary. It is zero for the releases without format levels.
type Info struct {
	Version  string `cbor:"1,keyasint" json:"version"`
	MinLevel Level  `cbor:"2,keyasint" json:"min_level"`
	MaxLevel Level  `cbor:"3,keyasint" json:"max_level"`
}

// GetInfo describes this binary. By default, the go command derives the version from the repository's tag or commit.
func GetInfo() Info {
	buildVersion := ""
	if build, isKnown := debug.ReadBuildInfo(); isKnown {
		buildVersion = build.Main.Version
	}
	return Info{Version: cmp.Or(version, buildVersion, "(devel)"), MinLevel: MinLevel, MaxLevel: MaxLevel}
}

// FormatLevels returns the supported levels as text.
func (info Info) FormatLevels() string {
	if info.MinLevel == info.MaxLevel {
		return fmt.Sprintf("format level %d", info.MaxLevel)
	}
	return fmt.Sprintf("format levels %d to %d", info.MinLevel, info.MaxLevel)
}

// CheckLevels fails with ErrIncompatible, and the remedy, if the binary must not take part in a cluster at levels.
func (info Info) CheckLevels(levels Levels) error {
	switch {
	case info.MaxLevel < levels.Required:
		return ErrIncompatible.Errorf(
			"release %s supports only %s, and the cluster has been finalized at level %d: install a newer release",
			info.Version, info.FormatLevels(), levels.Required)
	case levels.Active != 0 && info.MinLevel > levels.Active:
		return ErrIncompatible.Errorf(
			"release %s supports only %s, and the cluster is at level %d: "+
				"first upgrade to a release that also supports that level, and run `restripe upgrade finalize`",
			info.Version, info.FormatLevels(), levels.Active)
	}
	return nil
}

// Levels is the state of a cluster. Both levels only grow, and Active follows once the nodes have stored Required.
type Levels struct {
	// Active is the newest level whose formats may be written.
	Active Level `cbor:"1,keyasint" json:"active"`
	// Required is the level that every binary must support.
	Required Level `cbor:"2,keyasint" json:"required"`
}

// Merge returns the later state.
func (levels Levels) Merge(other Levels) Levels {
	return Levels{Active: max(levels.Active, other.Active), Required: max(levels.Required, other.Required)}
}
