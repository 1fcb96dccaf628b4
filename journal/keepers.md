# Keepers
