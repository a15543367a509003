# playout/ depends on core alone and also compiles to WebAssembly.
pkg_check_modules(audio_libraries REQUIRED IMPORTED_TARGET opus samplerate sndfile libmpg123 flac ogg)
voxcast_add_module(audio PUBLIC voxcast_core PRIVATE voxcast_runtime PkgConfig::audio_libraries fmt::fmt
                   TEST voxcast_runtime PkgConfig::audio_libraries)
