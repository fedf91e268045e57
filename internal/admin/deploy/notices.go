package deploy

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/admin/describe"
)

// noticeList holds the names of the nodes to which each statement applies.
type noticeList map[string][]string

func (notices noticeList) addNode(statement, name string) {
	notices[statement] = append(notices[statement], name)
}

func (notices noticeList) formatLines() (lines []string) {
	for _, statement := range slices.Sorted(maps.Keys(notices)) {
		names := notices[statement]
		lines = append(lines, fmt.Sprintf("%s in the %s of %s.", statement, english.PluralWord(len(names), "file", ""),
			describe.JoinNames(names)))
	}
	return lines
}
