package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestrictionLogIsBoundedAndReportsItsGaps(t *testing.T) {
	early := RestrictionLog{}.AddEntry(KeyRevocation, "early")
	log := early.AddEntry(CustomerSuspension, "a").AddEntry(CustomerSuspension, "b").
		AddEntry(CustomerSuspension, "a").RemoveEntry(CustomerSuspension, "b")
	entries, isComplete := log.ListEntriesAfter(early)
	require.True(t, isComplete)
	require.Equal(t, []Restriction{{4, CustomerSuspension, "a"}}, entries)

	late := log
	for index := range maxRestrictionCount {
		log = log.AddEntry(KeyRevocation, fmt.Sprint(index))
	}
	require.Len(t, log.Entries, maxRestrictionCount)
	_, isComplete = log.ListEntriesAfter(early)
	require.False(t, isComplete)
	_, isComplete = log.ListEntriesAfter(late)
	require.True(t, isComplete)
}
