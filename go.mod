module halden.example/halden

go 1.26.0
