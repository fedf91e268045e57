// Package dataadmin requests scrubs and garbage collection, and locates and lists damaged objects.
package dataadmin

import (
	"sync/atomic"

	"restripe/internal/admin/adminconn"
	"restripe/internal/control/reporting"
)

// Client scrubs, collects and inspects stored data.
type Client struct {
	*adminconn.Conn
	// collectionOutcome is the latest summary that CollectGarbage has awaited, until CheckPacking takes it.
	collectionOutcome atomic.Pointer[reporting.Summary]
	// hasCollectedInQuarantine is set if a map of the latest CollectGarbage had a quarantine.
	hasCollectedInQuarantine atomic.Bool
}

// New returns a client that calls the cluster through conn.
func New(conn *adminconn.Conn) *Client {
	return &Client{Conn: conn}
}
