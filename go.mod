module halden.example/halden

go 1.26.0

require (
	github.com/supranational/blst v0.3.17
	golang.org/x/mod v0.43.0
)
