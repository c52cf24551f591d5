//go:build !linux

package bulk

func inFile(string, int) []byte { return nil }
