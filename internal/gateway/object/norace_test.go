//go:build !race

package object_test

const maxClusterCount = 8

const maxHedgeWrites = 0
