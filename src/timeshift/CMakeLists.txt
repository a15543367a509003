# Also compiles to WebAssembly.
voxcast_add_module(timeshift PUBLIC voxcast_codec voxcast_protocol)
