# Small objects in memory
