// The module keeps the name of its program, which is also the path by which others import its package format.
module halden.example/review

go 1.26

require github.com/cloudflare/circl v1.6.5

require (
	golang.org/x/crypto v0.54.0 // indirect
	golang.org/x/sys v0.47.0 // indirect
)
