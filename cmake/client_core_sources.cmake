# Sets VOXCAST_CLIENT_CORE_SOURCES: the part of a viewer that uses no socket, clock or thread.
cmake_path(SET src NORMALIZE ${CMAKE_CURRENT_LIST_DIR}/../src)
file(GLOB VOXCAST_CLIENT_CORE_SOURCES CONFIGURE_DEPENDS
     ${src}/audio/playout/*.cpp
     ${src}/client/*.cpp
     ${src}/client/recorded/*.cpp
     ${src}/client/session/*.cpp
     ${src}/codec/error_model.cpp
     ${src}/codec/frame_units.cpp
     ${src}/codec/ladder.cpp
     ${src}/codec/slice_summary.cpp
     ${src}/codec/*/*.cpp
     ${src}/core/address.cpp
     ${src}/core/stage_state.cpp
     ${src}/delivery/media_receiver.cpp
     ${src}/delivery/playout_buffer.cpp
     ${src}/delivery/receiver/*.cpp
     ${src}/delivery/sender/slice_*.cpp
     ${src}/delivery/sender/stream_selector.cpp
     ${src}/delivery/wire/*.cpp
     ${src}/protocol/*.cpp
     ${src}/timeshift/*.cpp)
list(FILTER VOXCAST_CLIENT_CORE_SOURCES EXCLUDE REGEX "/codec/encoder/[^/]+$")
