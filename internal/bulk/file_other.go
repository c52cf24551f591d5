//go:build !linux || !(amd64 || arm64)

package bulk

func inFile(string, int) []byte { return nil }

func writeFile(_, _ []byte) bool { return false }

func shorten(data []byte) []byte { return data[:len(data):len(data)] }

// Keep gives a name to the file that has data. On this system there is none.
func Keep([]byte, string) bool { return false }
