// Prints the newest version of a name. With --watch, it goes on to print each newer one as it comes.
// While `tidewater dev` is running, give it any box's address, or several with commas between them:
//
//     node client/js/example.js http://127.0.0.1:PORT harborline/departures.json --watch
import { Tidewater } from "./tidewater.js";

const [boxes, name, flag] = process.argv.slice(2);
if (!name) {
  console.error("usage: node example.js URL[,URL...] BUCKET/KEY [--watch]");
  process.exit(2);
}

// A watch gives null while the name doesn't exist.
function show(result) {
  console.log(result ? `version ${result.version}: ${result.text().trim()}` : "no such name");
}

const tidewater = new Tidewater(boxes.split(","));
if (flag === "--watch") {
  for await (const result of tidewater.watch(name)) show(result);
} else {
  show(await tidewater.get(name));
}
