include(CMakePackageConfigHelpers)

# voxcast_add_shared_library(NAME [objects...])
#
# Creates and installs NAME_shared, or voxcast::NAME: a library that exports only the C API.
function(voxcast_add_shared_library name)
  set(target ${name}_shared)
  add_library(${target} SHARED ${ARGN})
  add_library(voxcast::${name} ALIAS ${target})
  set_target_properties(${target} PROPERTIES OUTPUT_NAME ${name} EXPORT_NAME ${name} LINKER_LANGUAGE CXX
                        VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR})
  target_include_directories(${target} INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                                 $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
  if(WIN32)
    # MSVC's lib.exe makes an import library from the .def file.
    set(definition_file ${CMAKE_CURRENT_BINARY_DIR}/${name}.def)
    set_target_properties(${target} PROPERTIES PREFIX "")
    target_link_options(${target} PRIVATE LINKER:--output-def,${definition_file})
    install(FILES ${definition_file} TYPE LIB COMPONENT sdk)
  else()
    # For nodelete, see start_detached_thread() in runtime/platform.h.
    target_link_options(${target} PRIVATE LINKER:--as-needed,--gc-sections,-z,nodelete
                        LINKER:--version-script=${CMAKE_CURRENT_FUNCTION_LIST_DIR}/exports.map)
  endif()
  install(TARGETS ${target} EXPORT voxcast-targets COMPONENT sdk)
endfunction()

# Installs the headers, the C# binding and the CMake package.
function(voxcast_install_sdk)
  set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/voxcast)
  configure_file(${CMAKE_CURRENT_FUNCTION_LIST_DIR}/voxcast-config.cmake.in voxcast-config.cmake @ONLY)
  write_basic_package_version_file(voxcast-config-version.cmake COMPATIBILITY SameMinorVersion)
  install(EXPORT voxcast-targets NAMESPACE voxcast:: DESTINATION ${package_directory} COMPONENT sdk)
  install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/voxcast TYPE INCLUDE COMPONENT sdk)
  install(DIRECTORY ${PROJECT_SOURCE_DIR}/bindings DESTINATION ${CMAKE_INSTALL_DATADIR}/voxcast
          COMPONENT sdk)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/voxcast-config.cmake
                ${CMAKE_CURRENT_BINARY_DIR}/voxcast-config-version.cmake
          DESTINATION ${package_directory} COMPONENT sdk)
endfunction()
