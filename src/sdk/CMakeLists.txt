# The C API: libvoxcast.so and libvoxcast.a, which define no global symbol but voxcast_*.
voxcast_add_module(sdk PRIVATE voxcast_client voxcast_node fmt::fmt spdlog::spdlog)
target_include_directories(voxcast_sdk PUBLIC ${PROJECT_SOURCE_DIR}/include)

add_library(voxcast_shared SHARED $<TARGET_OBJECTS:voxcast_sdk>)
add_library(voxcast::voxcast ALIAS voxcast_shared)
set_target_properties(voxcast_shared PROPERTIES OUTPUT_NAME voxcast EXPORT_NAME voxcast
                      VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR})
target_include_directories(voxcast_shared INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                                    $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_libraries(voxcast_shared PRIVATE voxcast_sdk)
target_link_options(voxcast_shared PRIVATE LINKER:--as-needed,--gc-sections
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)

# The static library is one partially linked object, whose other symbols are made local.
set(module_archives "")
foreach(module IN LISTS VOXCAST_MODULES)
  if(TARGET voxcast_${module})
    list(APPEND module_archives $<TARGET_FILE:voxcast_${module}>)
  endif()
endforeach()
set(static_library ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/libvoxcast.a)
set(static_dependencies ssl crypto opus samplerate sndfile fmt spdlog hwy prometheus-cpp-core tomlplusplus stdc++ m)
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

include(CMakePackageConfigHelpers)
list(JOIN static_dependencies " -l" static_link_flags)
file(RELATIVE_PATH include_directory_from_libdir ${CMAKE_INSTALL_FULL_LIBDIR}
     ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(voxcast.pc.in voxcast.pc @ONLY)
configure_file(voxcast-config.cmake.in voxcast-config.cmake @ONLY)
write_basic_package_version_file(voxcast-config-version.cmake COMPATIBILITY SameMinorVersion)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME sdk)
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/voxcast)
install(TARGETS voxcast_shared EXPORT voxcast-targets)
install(EXPORT voxcast-targets NAMESPACE voxcast:: DESTINATION ${package_directory})
install(FILES ${static_library} TYPE LIB)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/voxcast TYPE INCLUDE)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/voxcast.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/voxcast-config.cmake
              ${CMAKE_CURRENT_BINARY_DIR}/voxcast-config-version.cmake
        DESTINATION ${package_directory})
