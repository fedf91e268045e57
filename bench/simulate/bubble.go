//go:build simulation

package main

import (
	"fmt"
	"slices"
	"unsafe"
)

// testing/synctest advances its clock only while every goroutine waits for a channel, a timer or a condition
// variable. But crypto/tls, net/http, Pebble and the nodes hold mutexes during I/O, which takes virtual time here, so
// one contended mutex would stop the clock for good. All goroutines of this program are in one bubble, so it can
// let every such wait count as idle. That needs these internals of the runtime, and -ldflags=-checklinkname=0.

//go:linkname runBubble internal/synctest.Run
func runBubble(action func())

//go:linkname getWaitReasonName runtime.waitReason.String
func getWaitReasonName(reason uint8) string

// isIdleByWaitReason is the first element of the runtime's array.
//
//go:linkname isIdleByWaitReason runtime.isIdleInSynctest
var isIdleByWaitReason bool

// runInVirtualTime runs action, which must not return while other goroutines run.
func runInVirtualTime(action func()) error {
	var names []string
	for getWaitReasonName(uint8(len(names))) != "unknown wait reason" {
		names = append(names, getWaitReasonName(uint8(len(names))))
	}
	isIdle := unsafe.Slice(&isIdleByWaitReason, len(names))
	for _, name := range []string{"sync.Mutex.Lock", "sync.RWMutex.Lock", "sync.RWMutex.RLock"} {
		index := slices.Index(names, name)
		if index < 0 {
			return fmt.Errorf("this version of Go has no wait reason %q", name)
		}
		isIdle[index] = true
	}
	runBubble(action)
	return nil
}
