package writepath

import (
	"crypto/md5"
	"hash"
)

// maxInlineBytes takes less time to hash than to hand to another thread.
const maxInlineBytes = 16 << 10

// Digester computes an MD5 digest beside the goroutine that produces the bytes, because MD5 is the slowest
// stage of the write path.
type Digester struct {
	hash hash.Hash
	// knownSum, unless it is nil, is the result. Nothing is hashed then.
	knownSum []byte
	// idle is closed once all bytes passed so far have been hashed.
	idle chan struct{}
}

// NewDigester returns a digester whose result is knownSum, unless that is nil.
func NewDigester(knownSum []byte) *Digester {
	idle := make(chan struct{})
	close(idle)
	return &Digester{hash: md5.New(), knownSum: knownSum, idle: idle}
}

// addBytes reads data until the current value of idle is closed.
func (digest *Digester) addBytes(data []byte) { digest.consumeBytes(data, func([]byte) {}) }

// consumeBytes is addBytes, and passes data to release once it has been hashed.
func (digest *Digester) consumeBytes(data []byte, release func([]byte)) {
	if digest.knownSum != nil {
		release(data)
		return
	}
	if len(data) <= maxInlineBytes {
		<-digest.idle
		digest.hash.Write(data)
		release(data)
		return
	}
	previous, idle := digest.idle, make(chan struct{})
	digest.idle = idle
	go func() {
		<-previous
		digest.hash.Write(data)
		release(data)
		close(idle)
	}()
}

// GetSum waits until all bytes have been hashed.
func (digest *Digester) GetSum() []byte {
	if digest.knownSum != nil {
		return digest.knownSum
	}
	<-digest.idle
	return digest.hash.Sum(nil)
}

// GetIdleChannel returns a channel that is closed once all bytes passed so far have been hashed.
func (digest *Digester) GetIdleChannel() <-chan struct{} { return digest.idle }
