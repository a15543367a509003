add_executable(viewer_probe ${CMAKE_CURRENT_LIST_DIR}/viewer_probe.cpp)
target_link_libraries(viewer_probe PRIVATE voxcast::voxcast_viewer Threads::Threads)
target_include_directories(viewer_probe SYSTEM PRIVATE ${xxhash_h_DIRECTORY})
target_compile_definitions(viewer_probe PRIVATE XXH_INLINE_ALL)
