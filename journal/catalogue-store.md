# The catalogue's store
