# Bugs
