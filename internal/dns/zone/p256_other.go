//go:build !amd64 || purego

package zone

func quickestSolver(key point) solver { return portableSolver(key) }
