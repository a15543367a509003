# The C API: libvoxcast.so, libvoxcast.a and libvoxcast_viewer.so, which define no global symbol but
# voxcast_*.
include(shared_library.cmake)

voxcast_add_module(sdk PRIVATE voxcast_client voxcast_node fmt::fmt spdlog::spdlog)
target_include_directories(voxcast_sdk PUBLIC ${PROJECT_SOURCE_DIR}/include)

voxcast_add_shared_library(voxcast $<TARGET_OBJECTS:voxcast_sdk>)
target_link_libraries(voxcast_shared PRIVATE voxcast_sdk)

voxcast_add_shared_library(voxcast_viewer
                           "$<FILTER:$<TARGET_OBJECTS:voxcast_sdk>,INCLUDE,/(api_errors|viewer_api)[^/]*$>")
target_link_libraries(voxcast_viewer_shared PRIVATE voxcast_client)
if(VOXCAST_BUILD_TESTS)
  include(${PROJECT_SOURCE_DIR}/tests/portability/viewer_probe.cmake)
endif()

# The static library is one partially linked object, whose other symbols are made local.
set(module_archives "")
foreach(module IN LISTS VOXCAST_MODULES)
  if(TARGET voxcast_${module})
    list(APPEND module_archives $<TARGET_FILE:voxcast_${module}>)
  endif()
endforeach()
set(static_library ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/libvoxcast.a)
set(static_dependencies apriltag ssl crypto opus samplerate sndfile mpg123 FLAC ogg fmt spdlog hwy prometheus-cpp-core tomlplusplus stdc++ m)
if(IPSEC_MB_LIBRARY)
  list(APPEND static_dependencies IPSec_MB)
endif()
add_custom_command(OUTPUT ${static_library}
  COMMAND ld -r --force-group-allocation -o voxcast.o $<TARGET_OBJECTS:voxcast_sdk>
          --start-group ${module_archives} --end-group
  COMMAND objcopy --wildcard --keep-global-symbol=voxcast_* --remove-section=.llvm_addrsig voxcast.o
  COMMAND ${CMAKE_AR} rcs ${static_library} voxcast.o
  DEPENDS ${module_archives}
  COMMAND_EXPAND_LISTS VERBATIM)
add_custom_target(voxcast_static ALL DEPENDS ${static_library})

list(JOIN static_dependencies " -l" static_link_flags)
file(RELATIVE_PATH include_directory_from_libdir ${CMAKE_INSTALL_FULL_LIBDIR}
     ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(voxcast.pc.in voxcast.pc @ONLY)
configure_file(voxcast_viewer.pc.in voxcast_viewer.pc @ONLY)

voxcast_install_sdk()
install(DIRECTORY ${PROJECT_SOURCE_DIR}/examples DESTINATION ${CMAKE_INSTALL_DATADIR}/voxcast
        USE_SOURCE_PERMISSIONS COMPONENT sdk REGEX "/(node_modules|__pycache__)$" EXCLUDE)
install(FILES ${static_library} TYPE LIB COMPONENT sdk)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/voxcast.pc ${CMAKE_CURRENT_BINARY_DIR}/voxcast_viewer.pc
        DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig COMPONENT sdk)
