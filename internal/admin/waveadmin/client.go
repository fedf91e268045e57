// Package waveadmin plans, starts, pauses and follows conversion waves, and applies the advice on cohorts.
package waveadmin

import (
	"restripe/internal/admin/adminconn"
)

// Client plans and controls conversions.
type Client struct {
	*adminconn.Conn
}

// New returns a client that calls the cluster through conn.
func New(conn *adminconn.Conn) *Client {
	return &Client{Conn: conn}
}
