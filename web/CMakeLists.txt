# Builds the browser viewer into share/voxcast/web, which every relay serves.
if(VOXCAST_SANITIZERS)
  return()
endif()

include(ExternalProject)
find_program(NPM_PROGRAM npm REQUIRED)

set(core_module ${CMAKE_CURRENT_BINARY_DIR}/wasm/voxcast_core.wasm)
ExternalProject_Add(web_core
  SOURCE_DIR ${CMAKE_CURRENT_SOURCE_DIR}/wasm
  BINARY_DIR ${CMAKE_CURRENT_BINARY_DIR}/wasm
  CMAKE_ARGS --toolchain ${PROJECT_SOURCE_DIR}/cmake/toolchains/wasm32.cmake
             -DCMAKE_BUILD_TYPE=Release -DCMAKE_CXX_COMPILER_LAUNCHER=${CMAKE_CXX_COMPILER_LAUNCHER}
  BUILD_ALWAYS ON
  BUILD_BYPRODUCTS ${core_module}
  INSTALL_COMMAND "")

set(installed_packages ${CMAKE_CURRENT_SOURCE_DIR}/node_modules/.package-lock.json)
add_custom_command(OUTPUT ${installed_packages}
  COMMAND ${NPM_PROGRAM} ci --include=dev --ignore-scripts --no-audit --no-fund
  DEPENDS package-lock.json
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
  VERBATIM)

set(asset_directory ${PROJECT_BINARY_DIR}/share/voxcast/web)
file(GLOB_RECURSE page_sources CONFIGURE_DEPENDS src/* dashboard/* public/*)
add_custom_command(OUTPUT ${asset_directory}/index.html
  COMMAND ${CMAKE_COMMAND} -E env VOXCAST_BUILD_DIRECTORY=${PROJECT_BINARY_DIR}
          ${NPM_PROGRAM} run --silent build -- --logLevel warn
  DEPENDS ${page_sources} index.html vite.config.ts ${core_module} ${installed_packages}
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
  VERBATIM)
add_custom_target(web_assets ALL DEPENDS ${asset_directory}/index.html)
add_dependencies(web_assets web_core)

# The embeddable player, as an npm package.
set(player_directory ${CMAKE_CURRENT_BINARY_DIR}/player)
set(player_package ${PROJECT_BINARY_DIR}/share/voxcast/voxcast-player-${PROJECT_VERSION}.tgz)
add_custom_command(OUTPUT ${player_package}
  COMMAND ${CMAKE_COMMAND} -E env VOXCAST_BUILD_DIRECTORY=${PROJECT_BINARY_DIR}
          ${NPM_PROGRAM} run --silent build:player
  COMMAND node_modules/.bin/tsc --project tsconfig.player.json --outDir ${player_directory}/types
  COMMAND ${NPM_PROGRAM} --prefix ${player_directory} pkg set version=${PROJECT_VERSION}
  COMMAND ${NPM_PROGRAM} pack --silent ${player_directory}
          --pack-destination ${PROJECT_BINARY_DIR}/share/voxcast
  DEPENDS ${asset_directory}/index.html player/package.json tsconfig.player.json
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
  VERBATIM)
add_custom_target(web_player ALL DEPENDS ${player_package})
add_dependencies(web_player web_assets)

install(FILES ${player_package} DESTINATION ${CMAKE_INSTALL_DATADIR}/voxcast)
install(DIRECTORY ${asset_directory} DESTINATION ${CMAKE_INSTALL_DATADIR}/voxcast)
