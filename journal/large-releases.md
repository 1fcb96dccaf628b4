# Large releases
