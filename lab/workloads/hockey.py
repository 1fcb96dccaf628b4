#!/usr/bin/env python3
"""A Harborline Friday evening: the end of the commute runs into an ice hockey game.

Models riders as short app sessions at a terminus, an interchange, a ferry pier,
a suburban station, an airport, a mall and an arena. Trains land in bunches and
some riders reappear down the line. They read shared app files, local maps and
menus, live boards that are republished, a long tail of stops, shops and news,
and videos, podcasts and map packs by byte range. A goal and a signal fault each
send a push notice. Journeys are shortened to fit the run.

Usage: python3 hockey.py SEED OUTDIR
"""
import csv
import itertools
import math
import os
import random
import sys

WARMUP, END = 25.0, 65.0
KB, MB = 1000, 1000000

# name: kind, boxes, uplink_mbit, box_mbit, disk_mb, one-way ms to the core, sessions/s
SITES = {
    "customhouse": ("station", 5, 1000, 1000, 480, 1.0, 25),
    "ropewalk": ("station", 3, 600, 1000, 320, 2.5, 13),
    "icehouse": ("arena", 5, 1000, 1000, 400, 4.5, 20),
    "saltmarket": ("mall", 3, 400, 500, 320, 7.0, 10),
    "gullpoint": ("airport", 3, 500, 1000, 320, 15.0, 9),
    "aldermoor": ("station", 2, 250, 300, 160, 11.0, 5),
    "skerrypier": ("station", 1, 150, 300, 160, 32.0, 2.5),
}
HQ, ARENA = "customhouse", "icehouse"
LINES = {
    "red": ["aldermoor", "ropewalk", "customhouse", "icehouse"],
    "blue": ["customhouse", "saltmarket", "gullpoint"],
    "loop": ["ropewalk", "saltmarket", "icehouse", "customhouse"],
    "ferry": ["customhouse", "skerrypier"],
}
NEIGHBOURS = {frozenset(p) for p in [(HQ, "ropewalk"), ("icehouse", "saltmarket")]}
ACTS = ["travel", "plan", "food", "shop", "news", "watch", "listen", "game", "visit"]
HABITS = {
    "station": [45, 15, 6, 2, 18, 4, 4, 5, 1],
    "arena": [6, 3, 22, 6, 4, 4, 0.5, 54, 0.5],
    "mall": [12, 6, 25, 40, 7, 4, 1, 4, 1],
    "airport": [34, 16, 13, 7, 10, 5, 2, 2, 11],
}


class Shelf:
    """Objects in order of popularity, drawn with a Zipf law."""

    def __init__(self, rng, names, skew):
        self.rng, self.names = rng, list(names)
        self.cum = list(itertools.accumulate(
            (i + 1.5) ** -skew for i in range(len(self.names))))

    def pick(self):
        return self.rng.choices(self.names, cum_weights=self.cum)[0]


class Evening:
    def __init__(self, seed):
        self.r = random.Random(seed)
        self.objects, self.size, self.events = [], {}, []
        self.ids = itertools.count(1)
        self.fresh = []  # (announced at, clip, poster)
        self.goal = self.r.uniform(33, 43)
        self.fault = self.r.uniform(46, 54)
        self.doors = {s: [self.r.uniform(0.55, 1.6) for _ in range(v[1])]
                      for s, v in SITES.items()}
        self.catalogue()

    def add(self, name, size, site=HQ):
        self.size[name] = max(KB, int(size))
        self.objects.append((name, self.size[name], site))
        return name

    def shelf(self, pattern, n, median, skew, site=HQ, spread=0.55):
        return Shelf(self.r, [
            self.add(pattern % i, median * min(4, self.r.lognormvariate(0, spread)), site)
            for i in self.r.sample(range(100, 100 + 4 * n), n)], skew)

    def catalogue(self):
        r, add, shelf = self.r, self.add, self.shelf
        self.config = add("app/config.json", 6 * KB)
        self.status = add("live/network/status.json", 5 * KB)
        self.front = add("news/front.json", 22 * KB)
        self.shell = {"ios": add("app/ios/shell.bundle", 1450 * KB),
                      "android": add("app/android/shell.bundle", 1700 * KB)}
        self.modules = shelf("app/modules/m%d.js", 45, 55 * KB, 1.1)
        self.langs = shelf("app/strings/l%d.json", 12, 35 * KB, 1.5)
        self.ads = shelf("promo/banners/%d.webp", 70, 35 * KB, 1.0, "saltmarket")
        self.stories = shelf("news/stories/%d.html", 420, 24 * KB, 1.05)
        self.photo = {n: add(n.replace("stories", "photos").replace("html", "webp"),
                             r.uniform(25, 110) * KB) for n in self.stories.names}
        self.stops = shelf("timetables/stops/%d.json", 700, 7 * KB, 0.6)
        self.tiles = shelf("maps/city/z14/%d.pbf", 600, 32 * KB, 0.7)
        self.products = shelf("shops/items/%d.webp", 650, 40 * KB, 0.8, "saltmarket")
        self.merch = shelf("hockey/store/%d.webp", 70, 45 * KB, 0.9, ARENA)
        self.players = shelf("hockey/players/%d.webp", 44, 28 * KB, 0.9, ARENA)
        self.sights = shelf("visit/sights/%d.html", 90, 70 * KB, 0.9, "gullpoint")
        self.videos = shelf("video/library/%d.mp4", 26, 2.4 * MB, 1.0, spread=0.35)
        self.pods = Shelf(r, [add("audio/%s.m4a" % n, m * MB * r.uniform(0.9, 1.1)) for n, m in [
            ("home-by-six", 13), ("blue-line-banter", 17), ("harbour-stories", 10),
            ("weekend-ahead", 8)]], 1.1)
        self.pack = add("maps/offline/region.pmtiles", 42 * MB)
        self.programme = add("hockey/programme.pdf", 9 * MB, ARENA)
        self.score = add("live/hockey/score.json", 2 * KB, ARENA)
        self.stats = add("live/hockey/stats.json", 14 * KB, ARENA)
        self.flights = add("live/gullpoint/flights.json", 26 * KB, "gullpoint")
        self.lines = {n: add("live/lines/%s.json" % n, 4 * KB) for n in LINES}
        self.board, self.floors, self.menus, self.dishes = {}, {}, {}, {}
        self.near_stops, self.near_tiles = {}, {}
        for s, v in SITES.items():
            self.board[s] = add("live/%s/departures.json" % s, (2 + v[1]) * KB, s)
            self.floors[s] = shelf("maps/" + s + "/zone-%d.svg", 2 + 3 * v[1], 85 * KB, 1.0)
            self.menus[s] = shelf("food/" + s + "/menu-%d.json",
                                  v[1] * (8 if v[0] == "mall" else 3), 11 * KB, 0.9, s)
            for m in self.menus[s].names:
                self.dishes[m] = shelf(m[:-5] + "/dish-%d.webp", 5, 30 * KB, 0.8, s)
            self.near_stops[s] = Shelf(r, r.sample(self.stops.names, 60), 0.9)
            self.near_tiles[s] = Shelf(r, r.sample(self.tiles.names, 45), 0.8)

    def box(self, site):
        w = self.doors[site]
        return "%s-%d" % (site, r_index(self.r, w))

    def emit(self, t, op, client, box, name, arg=""):
        if 0 <= t < END:
            self.events.append((int(t * 1000), op, client, box, name, arg))

    def publishers(self):
        r = self.r

        def feed(name, site, period):
            client, box, t = next(self.ids), self.box(site), r.uniform(0.5, period)
            while t < END:
                self.emit(t, "put", client, box, name,
                          int(self.size[name] * r.uniform(0.92, 1.1)))
                t += period * r.uniform(0.9, 1.1)

        def once(t, site, name, size):
            self.size[name] = int(size)
            self.emit(t, "put", next(self.ids), self.box(site), name, int(size))
            return name

        for s in SITES:
            feed(self.board[s], s, 10 if SITES[s][1] > 2 else 20)
            feed(self.menus[s].pick(), s, 60)
        for name in self.lines.values():
            feed(name, HQ, 12)
        feed(self.score, ARENA, 4)
        feed(self.stats, ARENA, 15)
        feed(self.flights, "gullpoint", 18)
        feed(self.status, HQ, 25)
        feed(self.front, HQ, 35)
        feed(self.stories.names[0], HQ, 45)
        module = self.modules.names[2]
        once(r.uniform(28, 58), HQ, module, self.size[module] + 700)
        for t, tag in [(r.uniform(3, 9), "warmups"), (r.uniform(16, 23), "glove-save"),
                       (self.goal, "goal-1-0"), (self.goal + r.uniform(12, 17), "goal-net-cam")]:
            self.fresh.append((
                t + 2.5,
                once(t, ARENA, "hockey/clips/%s.mp4" % tag, r.uniform(1.4, 2.6) * MB),
                once(t, ARENA, "hockey/clips/%s.webp" % tag, r.uniform(25, 45) * KB)))
        self.notice = once(self.fault, HQ, "alerts/red-line-signals.html", 9 * KB)
        self.buses = once(self.fault + 0.3, HQ, "alerts/replacement-buses.png", 160 * KB)

    def stream(self, get, t, name, chunk, gap, stay, start=0):
        """Fill the buffer, then read on at playing speed until bored."""
        size, n = self.size[name], 0
        while start < size and t < END:
            get(t, name, "%d-%d" % (start, min(size, start + chunk) - 1))
            start, n = start + chunk, n + 1
            t += 0.25 if n == 1 else gap * self.r.uniform(0.85, 1.15)
            if self.r.random() > stay:
                break
        return t

    def session(self, t, site, client=None, act=None, legs=0):
        r = self.r
        new = client is None
        client = client or next(self.ids)
        kind, box = SITES[site][0], self.box(site)
        line = r.choice([n for n, stops in LINES.items() if site in stops])

        def get(at, name, arg=""):
            self.emit(at, "get", client, box, name, arg)

        def burst(at, shelf, low, high):
            for name in dict.fromkeys(shelf.pick() for _ in range(r.randint(low, high))):
                get(at + r.uniform(0.04, 0.35), name)

        def think(mean):
            return 0.5 + r.expovariate(1 / mean)

        if new and act is None:
            if r.random() < 0.45:
                get(t, self.config)
            if r.random() < (0.08 if kind == "airport" else 0.02):
                get(t + 0.1, self.shell[r.choice(["ios", "android"])])
                get(t + 0.5, self.langs.pick())
                burst(t + 0.6, self.modules, 2, 5)
                t += 1
            elif r.random() < 0.25:
                burst(t, self.modules, 1, 2)
            t += r.uniform(0.15, 0.6)
        while t < END:
            act = act or r.choices(ACTS, HABITS[kind])[0]
            if act == "travel":
                board = self.flights if kind == "airport" and r.random() < 0.6 else self.board[site]
                get(t, board)
                if r.random() < 0.4:
                    get(t + 0.05, self.status)
                if r.random() < 0.4:
                    get(t + 0.3, self.lines[line])
                if r.random() < 0.25:
                    burst(t + 1, self.floors[site], 1, 2)
                while r.random() < 0.4:
                    t += r.uniform(4, 8)
                    get(t, board)
            elif act == "plan":
                burst(t, self.near_tiles[site], 1, 4)
                burst(t, self.near_stops[site], 1, 2)
                t += think(2)
                burst(t, self.stops, 1, 2)
                burst(t, self.tiles, 0, 3)
            elif act == "food":
                where = site if r.random() < 0.92 else r.choice(LINES[line])
                menu = self.menus[where].pick()
                get(t, menu)
                burst(t, self.dishes[menu], 1, 4)
            elif act == "shop":
                for _ in range(r.randint(1, 3)):
                    burst(t, self.merch if kind == "arena" else self.products, 1, 4)
                    t += think(1.5)
            elif act == "news":
                get(t, self.front)
                for _ in range(r.randint(1, 2)):
                    t += think(2.5)
                    story = self.stories.pick()
                    get(t, story)
                    get(t + 0.15, self.photo[story])
            elif act == "watch":
                t = self.stream(get, t, self.videos.pick(), 1 << 18, 1.6, 0.72)
            elif act == "listen":
                pod = self.pods.pick()
                start = 0 if r.random() < 0.5 else r.randrange(self.size[pod] >> 17) << 17
                t = self.stream(get, t, pod, 1 << 17, 7, 0.8, start)
            elif act == "visit":
                burst(t, self.sights, 1, 2)
                if r.random() < 0.6:
                    get(t + 0.5, self.pack, "0-16383")
                    at = int(r.betavariate(2, 4) * (self.size[self.pack] - 2 * MB))
                    for _ in range(r.randint(2, 6)):
                        t += think(0.4)
                        at += r.randrange(100 * KB)
                        n = r.randrange(20 * KB, 90 * KB)
                        get(t, self.pack, "%d-%d" % (at, at + n - 1))
                        at += n
            elif act == "game":
                get(t, self.score)
                x = r.random()
                clips = [c for c in self.fresh if c[0] <= t]
                if x < 0.35:
                    get(t + 0.4, self.stats)
                    burst(t + 0.5, self.players, 0, 3)
                elif x < 0.55 and clips:
                    _, clip, poster = r.choices(clips, [math.exp(c[0] / 12) for c in clips])[0]
                    get(t + 0.2, poster)
                    t = self.stream(get, t + think(0.6), clip, 1 << 18, 1.3, 0.78)
                elif x < 0.6:
                    page = 0 if r.random() < 0.6 else r.randrange(30) << 18
                    t = self.stream(get, t + 1, self.programme, 1 << 18, 3, 0.5, page)
                elif kind == "arena" and x < 0.75:
                    burst(t + 1, self.floors[site], 1, 2)
                while r.random() < 0.4:
                    t += r.uniform(4, 6)
                    get(t, self.score)
            elif act == "goal":
                _, clip, poster = self.fresh[2]
                get(t, self.score)
                get(t + 0.05, poster)
                if r.random() < 0.65:
                    t = self.stream(get, t + think(0.4), clip, 1 << 18, 1.3, 0.8)
            elif act == "fault":
                get(t, self.notice)
                get(t + 0.1, self.lines["red"])
                if r.random() < 0.45:
                    t += think(1.5)
                    get(t, self.buses)
                    burst(t + 1, self.near_stops[site], 1, 2)
            if r.random() < 0.12:
                get(t + 0.3, self.ads.pick())
            act, t = None, t + think(2.5)
            if r.random() > 0.3:
                break
            if r.random() < 0.3:
                box = self.box(site)  # walks to another part of the building
        if legs < 2 and t < END and r.random() < (0.05 if kind == "arena" else 0.22):
            onward = [s for s in LINES[line] if s != site]
            pull = [{ARENA: 3, "aldermoor": 2}.get(s, 1) for s in onward]
            self.session(t + r.uniform(8, 22), r.choices(onward, pull)[0], client, legs=legs + 1)

    def riders(self):
        r = self.r
        for site, v in SITES.items():
            kind, rate = v[0], v[6] * 0.92
            trend = {"arena": 0.3, "station": -0.12, "mall": 0.08}.get(kind, 0)
            bunched = {"station": 0.35, "airport": 0.25, "arena": 0.15, "mall": 0.08}[kind]
            t = -45.0  # sessions are already under way when the clock starts
            while t < END:
                t += r.expovariate(rate * (1 - bunched) * (1 + trend * (max(t, 0) / END - 0.5) * 2))
                self.session(t, site)
            headway = {1: 34, 2: 22, 3: 15, 5: 9}[v[1]]
            t = -45 + r.uniform(0, headway)
            while t < END:
                for _ in range(int(rate * bunched * headway * r.uniform(0.7, 1.3))):
                    self.session(t + r.gammavariate(2, 1.6), site)
                t += headway * r.uniform(0.8, 1.2)
            for _ in range(int(rate * (9 if kind == "arena" else 1.3))):
                self.session(self.fresh[2][0] + r.gammavariate(1.8, 2.8), site, act="goal")
            affected = 0.3 if site not in LINES["red"] else 0.6 if kind == "arena" else 4
            for _ in range(int(rate * affected)):
                self.session(self.fault + 2.5 + r.gammavariate(1.6, 3), site, act="fault")

    def round_trips(self):
        for a, b in itertools.combinations_with_replacement(SITES, 2):
            if a == b:
                yield a, b, 2
            else:
                ms = 2 * (SITES[a][5] + SITES[b][5]) * self.r.uniform(0.92, 1.08)
                if frozenset((a, b)) in NEIGHBOURS:
                    ms *= 0.55
                yield a, b, min(80, max(3, round(ms)))


def r_index(rng, weights):
    return rng.choices(range(len(weights)), weights)[0]


def main():
    if len(sys.argv) != 3:
        sys.exit("usage: python3 hockey.py SEED OUTDIR")
    day, out = Evening(int(sys.argv[1])), sys.argv[2]
    day.publishers()
    day.riders()
    phases = [(0, "phase", "", "", "", "warmup"),
              (int(WARMUP * 1000), "phase", "", "", "", "evening")]
    os.makedirs(out, exist_ok=True)
    for name, header, rows in [
        ("sites", "site,boxes,uplink_mbit,box_mbit,disk_mb", [(s, *v[1:5]) for s, v in SITES.items()]),
        ("rtt", "a,b,rtt_ms", day.round_trips()),
        ("objects", "name,bytes,site", day.objects),
        ("events", "ms,op,client,box,object,arg", sorted(phases + day.events, key=lambda e: e[0])),
    ]:
        with open(os.path.join(out, name + ".csv"), "w", newline="") as f:
            w = csv.writer(f, lineterminator="\n")
            w.writerow(header.split(","))
            w.writerows(rows)


if __name__ == "__main__":
    main()
