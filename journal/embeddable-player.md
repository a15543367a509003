# The embeddable player

A venue wants the show inside its own page. The viewer was a page with three separately loaded scripts (two workers and an
audio worklet) and a WebAssembly file, all addressed relative to the relay that served it.

| Option | Verdict |
|---|---|
| Ship the four files and address them with `new URL(..., import.meta.url)` | Not built. A browser refuses a worker script from another origin, so a CDN could not host it |
| An `iframe` | Not built. It gives no `Object3D`, and cannot share a WebXR session |
| One module that holds the scripts as text and starts them from `blob:` URLs | Chosen. It needs `blob:` in the page's security policy |

Embedding also fixed a defect of the page: the worklet was fetched at the first click on Sound, so sound stayed off for good if
that relay was down just then. Now nothing is fetched after the page has loaded.

`joinShow` is a function rather than a constructor, so that our page can start the worker and join while three.js is still
loading. In the package the same code is one file.

## The view

One pan could move the orbit target 3 m away from the performer. The target is now clamped to the bounds of the displayed
points, but only when the user moves it: clamping in every frame would make the camera follow a dancer.

The panels had fixed positions and overlapped on phones. They are now rows of one grid.
