package object

import (
	"crypto/md5"
	"hash"
)

// maxInlineBytes takes less time to hash than to hand to another thread.
const maxInlineBytes = 16 << 10

// digester computes an MD5 digest beside the goroutine that produces the bytes, because MD5 is the slowest
// stage of the write path.
type digester struct {
	hash hash.Hash
	// knownSum, if it is set before the first bytes, is the result. Nothing is hashed then.
	knownSum []byte
	// idle is closed once all bytes passed so far have been hashed.
	idle chan struct{}
}

func newDigester() *digester {
	idle := make(chan struct{})
	close(idle)
	return &digester{hash: md5.New(), idle: idle}
}

// addBytes reads data until the current value of idle is closed.
func (digest *digester) addBytes(data []byte) { digest.consumeBytes(data, func([]byte) {}) }

// consumeBytes is addBytes, and passes data to release once it has been hashed.
func (digest *digester) consumeBytes(data []byte, release func([]byte)) {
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

func (digest *digester) getSum() []byte {
	if digest.knownSum != nil {
		return digest.knownSum
	}
	<-digest.idle
	return digest.hash.Sum(nil)
}
