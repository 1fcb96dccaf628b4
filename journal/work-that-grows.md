# Work that grew with the network
