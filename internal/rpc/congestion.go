package rpc

import (
	"time"

	"restripe/internal/base/qos"
)

// SlowPayloadDuration is far above the time that the payload of a client's read needs on a link with free capacity.
const SlowPayloadDuration = time.Second

// CountSlowArrivals returns a counter that rises while this process's link is congested: with each part of a
// payload of the client class that arrives SlowPayloadDuration or more after its header, here or at a peer.
// A peer that moves no byte adds none.
func (client *Client) CountSlowArrivals() int64 { return client.slowArrivalCount.Load() }

func (call *outgoingCall) recordArrival() {
	if call.key.class == qos.ClassClient && time.Since(call.answeredAt) >= SlowPayloadDuration {
		call.slowArrivalCount.Add(1)
	}
}
