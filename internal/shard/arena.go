package shard

import (
	"bytes"
	"slices"
)

// Arena owns the buffers of one piece of work. It is not safe for concurrent use.
type Arena struct {
	BlockCount int64
	buffers    []Buffer
}

// AllocateBuffer returns a buffer of BlockCount blocks, whose content is undefined.
func (owner *Arena) AllocateBuffer() Buffer {
	buffer := AllocateBuffer(owner.BlockCount)
	owner.AdoptBuffer(buffer)
	return buffer
}

// AdoptBuffer takes the ownership of buffer.
func (owner *Arena) AdoptBuffer(buffer Buffer) { owner.buffers = append(owner.buffers, buffer) }

// DetachBuffer passes the ownership of buffer to the caller.
func (owner *Arena) DetachBuffer(buffer Buffer) {
	owner.buffers = slices.DeleteFunc(owner.buffers, func(owned Buffer) bool { return &owned[0] == &buffer[0] })
}

// ReleaseBuffers returns all buffers of the arena to the pool.
func (owner *Arena) ReleaseBuffers() {
	ReleaseBuffers(owner.buffers...)
	owner.buffers = nil
}

// MultiplyBuffers returns the product of matrix and inputs. A row that only selects an input returns that
// input itself, so plain reads and writes copy nothing.
func (owner *Arena) MultiplyBuffers(matrix [][]byte, inputs []Buffer) []Buffer {
	products := make([]Buffer, len(matrix))
	var computedRows [][]byte
	var computed []Buffer
	for index, row := range matrix {
		if selected := bytes.IndexByte(row, 1); selected >= 0 && bytes.Count(row, []byte{0}) == len(row)-1 {
			products[index] = inputs[selected]
			continue
		}
		products[index] = owner.AllocateBuffer()
		computedRows, computed = append(computedRows, row), append(computed, products[index])
	}
	if len(computed) > 0 {
		MultiplyBuffers(computedRows, inputs, computed)
	}
	return products
}
