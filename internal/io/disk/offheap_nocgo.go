//go:build !cgo

package disk

// OffHeap says that CacheBytes come from the C library and not from Go's heap.
const OffHeap = false
