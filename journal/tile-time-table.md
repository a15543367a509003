# Where the time of a tiled frame goes
