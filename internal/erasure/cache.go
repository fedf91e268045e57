package erasure

import lru "github.com/hashicorp/golang-lru/v2"

const cacheEntryCount = 4096

// cache memoizes a pure function in bounded memory. It is safe for concurrent use.
type cache[Key comparable, Value any] struct {
	entries *lru.Cache[Key, Value]
}

func newCache[Key comparable, Value any]() cache[Key, Value] {
	entries, err := lru.New[Key, Value](cacheEntryCount)
	if err != nil {
		panic(err)
	}
	return cache[Key, Value]{entries: entries}
}

func (c cache[Key, Value]) getOrCompute(key Key, compute func() Value) Value {
	value, found := c.entries.Get(key)
	if !found {
		value = compute()
		c.entries.Add(key, value)
	}
	return value
}
