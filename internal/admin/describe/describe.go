// Package describe formats lists and backlogs for administrators, in a bounded length.
package describe

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/cluster"
	"restripe/internal/control/reporting"
)

// JoinReasons is JoinNames for sentences.
func JoinReasons(reasons []string) string {
	return strings.Join(LimitLines(reasons, maxJoinedProblems), "; ")
}

// JoinNames returns a list of limited length.
func JoinNames(names []string) string {
	return strings.Join(LimitLines(names, maxJoinedProblems), ", ")
}

// maxJoinedProblems bounds the problems in the error of a wait.
const maxJoinedProblems = 10

// LimitLines returns the first limit of lines, and a line that counts the others.
func LimitLines(lines []string, limit int) []string {
	if len(lines) <= limit {
		return lines
	}
	return append(lines[:limit:limit], fmt.Sprintf("and %d more", len(lines)-limit))
}

// FormatUnreadyTablets returns "" once every object tablet is ready.
func FormatUnreadyTablets(clusterMap *cluster.Map) string {
	if readyCount := len(clusterMap.ListObjectTablets()); readyCount < clusterMap.Settings.TabletCount {
		return fmt.Sprintf("%d of %d tablets are ready", readyCount, clusterMap.Settings.TabletCount)
	}
	return ""
}

// FormatBacklog says how many volumes await work, and why they are blocked.
func FormatBacklog(backlog reporting.Backlog, work string) string {
	description := fmt.Sprintf("%s %s", english.Plural(backlog.VolumeCount, "volume awaits", "volumes await"), work)
	if backlog.BlockedCount == 0 {
		return strings.TrimSuffix(description+": "+backlog.WaitReason, ": ")
	}
	var reasons []string
	for _, blocked := range backlog.Blocked {
		reasons = append(reasons, fmt.Sprintf("volume %s: %s", blocked.Volume, blocked.Reason))
	}
	return fmt.Sprintf("%s, of which %s blocked (%s)", description, english.Plural(backlog.BlockedCount, "is", "are"),
		strings.Join(reasons, "; "))
}
