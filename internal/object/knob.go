package object

import (
	"os"
	"strconv"
)

func K(n string, d float64) float64 {
	if s := os.Getenv(n); s != "" {
		f, _ := strconv.ParseFloat(s, 64)
		return f
	}
	return d
}
