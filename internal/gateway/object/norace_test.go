//go:build !race

package object_test

const maxClusterCount = 8
