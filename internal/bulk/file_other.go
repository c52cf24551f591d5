//go:build !linux || !(amd64 || arm64)

package bulk

func inFile(string, int) []byte { return nil }

func writeFile(_, _ []byte) bool { return false }
