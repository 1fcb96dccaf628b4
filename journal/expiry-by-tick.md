# Expiry by tick
