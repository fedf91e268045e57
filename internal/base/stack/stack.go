// Package stack saves short goroutines the repeated growth of their stacks.
package stack

// callFrameBytes makes the runtime allocate the 32 KiB that a call needs to decode a nested reply.
const callFrameBytes = 24 << 10

// GrowForCall belongs at the start of a goroutine that makes one call. The runtime otherwise doubles the stack
// several times, and adjusts every frame each time. That took a fifth of the CPU time of a probe.
//
//go:noinline
func GrowForCall() {
	var frame [callFrameBytes]byte
	retainFrame(&frame)
}

//go:noinline
func retainFrame(*[callFrameBytes]byte) {}
