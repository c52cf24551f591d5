//go:build !amd64 || purego

package zone

import "github.com/consensys/gnark-crypto/ecc/secp256r1/fp"

func fieldMul(z, x, y *fp.Element) { plainFieldMul(z, x, y) }

func quickestSolver(key point) solver { return portableSolver(key) }
