package core

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"halden.example/halden/cosign"
)

func TestAJoinerGivesOnlyTheBytesThatADigestNames(t *testing.T) {
	const partSize = 39_648
	for _, size := range []int{1, 100_000, InPlace + 3*partSize, InPlace + 100*cosign.ChunkSize} {
		data := make([]byte, size)
		rand.NewChaCha8([32]byte{}).Read(data)
		for _, fault := range []string{"none", "a wrong byte", "a missing part"} {
			var work Work
			if size > InPlace+3*partSize { // as on a real node
				work.Allocate = func(size int) <-chan []byte {
					made := make(chan []byte, 1)
					made <- make([]byte, size)
					return made
				}
			}
			j, order := work.NewJoiner(size), rand.New(rand.NewPCG(1, 2)).Perm((size+partSize-1)/partSize)
			for i, n := range order {
				part := bytes.Clone(data[n*partSize : min((n+1)*partSize, size)])
				if i == len(order)/2 && fault == "a wrong byte" {
					part[len(part)-1]++
				} else if i == len(order)/2 && fault != "none" {
					continue
				}
				j.Put(n*partSize, part)
				j.Hash()
			}
			if got := j.Checked(cosign.DigestOf(data)); fault == "none" && !bytes.Equal(got, data) || fault != "none" && got != nil {
				t.Errorf("%d bytes, with %s: got %d", size, fault, len(got))
			}
		}
	}
}
