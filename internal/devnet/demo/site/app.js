// The demo's page. It uses nothing but the HTTP interface that docs/reference/api.md describes.
const $ = (selector) => document.querySelector(selector);
const places = { box: "on this box", site: "in this site", remote: "in another site" };

async function get(url, options) {
  const response = await fetch(url, options);
  if (!response.ok) throw new Error((await response.json()).detail);
  return response;
}

async function followTheTrain() {
  try {
    const board = await get("departures.json");
    const stop = (await board.json()).train_at;
    $("#train").textContent = stop;
    $("#version").textContent = board.headers.get("Tidewater-Version") + (board.headers.has("Tidewater-Stale") ? ", marked stale" : "");
    $("#menu").textContent = await (await get(`menus/${stop}.txt`)).text();
  } catch (error) {
    $("#menu").textContent = error.message;
  }
  setTimeout(followTheTrain, 2000);
}

async function listBoxes() {
  for (const box of (await (await get("/-/boxes")).json()).boxes) {
    const row = $("#boxes").insertRow();
    const [name, site, source, wait] = [0, 1, 2, 3].map(() => row.insertCell());
    const button = name.appendChild(document.createElement("button"));
    button.textContent = box.name;
    site.textContent = box.site;
    button.onclick = async () => {
      const began = performance.now();
      try {
        const clip = await get(`${box.url}/harborline/clips/yours.bin`, { cache: "no-store" });
        await clip.arrayBuffer();
        source.textContent = places[clip.headers.get("Tidewater-Source")];
        wait.textContent = `${Math.round(performance.now() - began)} ms`;
      } catch (error) {
        [source.textContent, wait.textContent] = [error.message, ""];
      }
    };
  }
}

$("#greet").onsubmit = async (event) => {
  event.preventDefault();
  const call = get("/-/run/harborline/greeter.wasm", { method: "POST", body: event.target.rider.value });
  $("#greet output").textContent = await call.then((answer) => answer.text(), (error) => error.message);
};

followTheTrain();
listBoxes();
