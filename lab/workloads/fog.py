#!/usr/bin/env python3
"""Fog on the Sound: 100 seconds of a Friday evening on Harborline.

Run as: python3 fog.py SEED DIR

Seven places: Customs House (the interchange and head office), Gannet Pier (the
ferries), Ropewalk (a market hall), Kiln Road (the ice rink), Polytechnic,
Aerodrome, and Skerry, an island at the far end of a microwave link. Journeys
are shortened to seconds; what people do on their phones is not.

Commuters come and go everywhere. They look at departures, pan a map, scan the
Evening Signal, play a podcast, or look up an old timetable. Trams leave on a
headway and deliver their riders in bunches, who carry on with what they were
reading. Platform screens poll their boards. Visitors off a flight fetch the
guide in their own language; students replay lectures; diners browse stalls
whose sold-out lists keep changing.

At Kiln Road the Cormorants are in the third period. The rink publishes a
two-second video segment in two qualities and a playlist; fans in the concourse,
and islanders following their home-town goalie, watch a little behind live.
Near 47 s there is a goal, and a replay that is passed from friend to friend.
Near 60 s fog stops the ferries. The notice is pushed to the pier and the island
first; people open the replacement bus map, watch the pier camera, ask for
refunds, and many take the tram back to town. The map is corrected once. Near
80 s the horn goes and the rink empties on to the trams with the highlights.
All along, a staged update of the rider app reaches a few phones at a time.

The first 35 s are warmup. Nothing breaks. The seed changes the catalogue, the
tastes, the riders, and the moments above by a few seconds.
"""
import bisect
import csv
import itertools
import math
import os
import random
import sys

END, WARM = 100.0, 35.0
# site: boxes, uplink Mbit, box Mbit, disk MB, ms from the exchange, walk-ins a second
SITES = {
    "customs": (5, 1000, 600, 1400, 1.5, 15.0),
    "gannet": (3, 500, 400, 700, 4, 8.0),
    "ropewalk": (3, 400, 400, 600, 3, 6.0),
    "kiln": (4, 700, 500, 800, 8, 4.0),
    "poly": (3, 500, 400, 900, 11, 6.0),
    "aerodrome": (2, 400, 400, 800, 21, 3.0),
    "skerry": (2, 250, 300, 450, 42, 2.5),
}
TRAMS = {"customs": ["gannet", "ropewalk", "poly", "kiln", "aerodrome"],
         "gannet": ["customs", "ropewalk"], "ropewalk": ["customs", "gannet", "kiln"],
         "kiln": ["customs", "ropewalk"], "poly": ["customs"],
         "aerodrome": ["customs"], "skerry": ["gannet"]}
CENTRE = {"customs": (14, 14), "gannet": (10, 18), "ropewalk": (17, 17), "kiln": (23, 12),
          "poly": (12, 7), "aerodrome": (26, 3), "skerry": (3, 26)}


def main(seed, out):
    R = random.Random(seed)
    U = R.uniform
    objects, size, events = [], {}, []
    ids = itertools.count(1)
    goal, fog, horn = 47 + U(-3, 3), 60 + U(-3, 3), 80 + U(-2, 2)

    def kb(median, spread=0.5):
        return max(1000, int(1000 * median * math.exp(max(-2.5, min(2.5, R.gauss(0, 1))) * spread)))

    def obj(name, n, site):
        objects.append((name, n, site))
        size[name] = n
        return name

    def put(t, name, n, site):
        if t < END:
            size.setdefault(name, n)
            desk = sum(name.split("/")[0].encode())
            events.append((int(t * 1000), "put", 900000 + desk * 10 + list(SITES).index(site),
                           f"{site}-{desk % SITES[site][0]}", name, n))
        return name

    def changing(name, median, site, period):
        obj(name, kb(median, .15), site)
        t = U(.2, period)
        while t < END:
            put(t, name, kb(median, .15), site)
            t += period * U(.85, 1.15)
        return name

    def taste(items, skew, shuffle=True):
        items = list(items)
        if shuffle:
            R.shuffle(items)
        cum = list(itertools.accumulate(U(.7, 1.3) / (i + 1.5) ** skew for i in range(len(items))))
        return lambda: items[bisect.bisect(cum, R.random() * cum[-1])]

    def arrivals(rate, a, b):
        a += R.expovariate(rate)
        while a < b:
            yield a
            a += R.expovariate(rate)

    # What Harborline and its tenants have published.
    shell = [obj(f"rider/shell/{n}", kb(k, .2), "customs") for n, k in
             [("home.json", 9), ("fares.json", 22), ("icons.svg", 48), ("planner.js", 170)]]
    patches = taste([obj(f"rider/update/8.{v}-to-9.0.patch", kb(k, .15), "customs")
                     for v, k in [(9, 1900), (8, 3400), (6, 6500), (1, 17000)]], 1.9, False)
    boards = {s: [changing(f"departures/{s}/side-{p}.json", 4, s, 8) for p in "ab"] for s in SITES}
    status = obj("control/network-status.json", 3100, "customs")
    tiles = {(x, y): obj(f"atlas/streets/{x}/{y}.pbf", kb(34, .7), "customs")
             for x in range(30) for y in range(30)}
    papers = taste([obj(f"timetables/route-{r}/{d}.pdf", kb(120, .8), "customs")
                    for r in range(1, 121) for d in ("weekday", "saturday", "sunday")], .7)

    def story(slug, make):
        return [make(f"signal/{slug}/text.json", kb(11))] + [
            make(f"signal/{slug}/photo-{i}.webp", kb(85, .6)) for i in range(R.randint(1, 3))]
    stories = taste([story(f"story-{i}", lambda n, b: obj(n, b, "ropewalk")) for i in range(380)], 1.0)
    front = changing("signal/front.json", 26, "ropewalk", 14)
    breaking = []
    for i, t in enumerate(sorted([U(4, 14), U(20, 32), U(38, 46), goal + 8, fog + 6, horn + 5])):
        breaking.append((t + 1.5, R.choice([.4, 1, 1, 2.5]),
                         story(f"latest-{i}", lambda n, b: put(t, n, b, "ropewalk"))))
    pods = taste([obj(f"listen/{s}/episode-{e}.opus", kb(4200, .55), "poly")
                  for s in ("low-tide", "night-shift", "blue-line", "cold-case", "supper") for e in range(12)], 1.0)
    lectures = taste([obj(f"campus/course-{c}/week-{w}.mp4", kb(9000, .5), "poly")
                      for c in range(7) for w in range(3)], .8)
    old_clips = taste([obj(f"cormorants/archive/clip-{i}.mp4", kb(1100, .6), "kiln") for i in range(110)], .85)
    players = taste([obj(f"cormorants/roster/{i}.webp", kb(60), "kiln") for i in range(46)], 1.1)
    score = changing("cormorants/live/score.json", 2, "kiln", 4)
    stalls = taste([(changing(f"market/stall-{i}/today.json", 6, "ropewalk", U(35, 120)),
                     [obj(f"market/stall-{i}/dish-{d}.jpg", kb(70), "ropewalk") for d in range(R.randint(4, 12))])
                    for i in range(44)], .9)
    guides = taste([[obj(f"visit/{l}/page-{p}.bundle", kb(190, .6), "aerodrome") for p in range(14)]
                    for l in "en de es fr zh ja pl no".split()], 1.3, False)
    flights = changing("aerodrome/flights.json", 18, "aerodrome", 11)
    camera = changing("ferries/pier-camera.jpg", 95, "gannet", 3)
    refunds = [obj(f"ferries/refund/{n}", kb(k, .2), "gannet") for n, k in [("form.js", 240), ("terms.pdf", 130)]]

    # What is published during the evening.
    playlist = obj("cormorants/live/index.m3u8", 1200, "kiln")
    for k in range(50):
        for q, n in (("low", 130), ("high", 420)):
            put(2 * k + .1, f"cormorants/live/{q}/{7300 + k}.m4s", kb(n, .12), "kiln")
        put(2 * k + 1.1, playlist, 1200 + R.randrange(80), "kiln")
    replay = put(goal + 2, "cormorants/tonight/goal.mp4", kb(1700, .15), "kiln")
    reverse = put(goal + 7, "cormorants/tonight/goal-net-camera.mp4", kb(1200, .15), "kiln")
    highlights = put(horn + 2, "cormorants/tonight/highlights.mp4", kb(7000, .1), "kiln")
    notice = put(fog, "control/fog/notice.json", 5200, "customs")
    busmap = put(fog + .3, "control/fog/replacement-buses.pdf", kb(620, .1), "customs")
    put(fog + 15, busmap, kb(640, .1), "customs")
    put(fog + 15.5, notice, 5900, "customs")
    for t in (18, fog, fog + 15.5, horn + 3):
        put(t, status, kb(3.5, .1), "customs")

    class Rider:
        def __init__(self, t, site):
            self.id, self.t, self.playing = next(ids), t, None
            self.seen = set()
            self.enter(site)

        def enter(self, site):
            n = SITES[site][0]  # the main entrance is the busiest
            self.site, self.box = site, R.choices(range(n), [1 / (1 + .35 * i) for i in range(n)])[0]

        def get(self, name, wait=.15, span="", again=False):
            if not again and (name, span) in self.seen:
                return  # still on the phone
            self.seen.add((name, span))
            if 0 <= self.t < END:
                events.append((int(self.t * 1000), "get", self.id, f"{self.site}-{self.box}", name, span))
            self.t += wait * U(.5, 1.5)

        def play(self, name, at, chunk, pieces, pace):
            for _ in range(pieces):
                if at * chunk >= size[name]:
                    break
                self.get(name, pace, f"{at * chunk}-{min(size[name], (at + 1) * chunk) - 1}")
                at += 1
            self.playing = (name, at, chunk, pace) if at * chunk < size[name] else None

        def board(self):
            self.get(R.choice(boards[self.site]), 1.2, again=True)

        def open_app(self):
            self.get(status, .05, again=True)
            for name in shell:
                if R.random() < .2:
                    self.get(name, .04)
            if R.random() < .004 + .00014 * max(0, self.t):
                self.get(patches(), 1)

        def pan(self, place=None):
            cx, cy = CENTRE[place or (self.site if R.random() < .7 else R.choice(list(SITES)))]
            far = 1.3 if R.random() < .8 else 6
            x, y = round(R.gauss(cx, far)), round(R.gauss(cy, far))
            for _ in range(R.randint(1, 2)):
                for key in ((x, y), (x + 1, y), (x, y + 1), (x + 1, y + 1)):
                    if key in tiles:
                        self.get(tiles[key], .025)
                x, y, self.t = x + R.randint(-1, 1), y + R.randint(-1, 1), self.t + U(.5, 2)

        def news(self):
            self.get(front, 1.2, again=True)
            for _ in range(R.randint(1, 2)):
                new = [(s, w * math.exp((t - self.t) / 25)) for t, w, s in breaking if t < self.t]
                pick = R.choices([stories()] + [s for s, _ in new], [1.6] + [w for _, w in new])[0]
                for name in pick:
                    self.get(name, .1)
                self.t += U(2, 6)

        def eat(self):
            for _ in range(R.randint(1, 2)):
                menu, dishes = stalls()
                self.get(menu, .2, again=True)
                for name in dishes[:R.randint(2, len(dishes))]:
                    self.get(name, .2)
                self.t += U(1, 3)

        def listen(self):
            self.play(pods(), 0 if R.random() < .7 else R.randrange(8), 262144, R.randint(1, 5), 2.5)

        def study(self):
            name = lectures()
            self.play(name, 0, 524288, 1, 1)
            self.play(name, R.randrange(size[name] // 524288), 524288, R.randint(1, 5), 2.5)

        def hockey(self):
            self.get(score, 1, again=True)
            for _ in range(R.randint(0, 3)):
                self.get(players(), .6)
            if R.random() < .22:
                self.get(old_clips(), 4)

        def lookup(self):
            self.get(papers(), 3)

        def pastime(self):
            s = self.site
            R.choices([self.board, self.pan, self.news, self.eat, self.listen, self.study, self.hockey, self.lookup],
                      [25, 17, 22, 55 if s == "ropewalk" else 4, 7, 20 if s == "poly" else .6,
                       {"kiln": 80, "skerry": 14}.get(s, 3), 8])[0]()

        def ride(self, to=None):
            to = to or R.choice(TRAMS[self.site])
            crossing = "skerry" in (to, self.site)
            if crossing and self.t > fog - 9:
                return
            offset = sum((self.site + ">" + to).encode()) * (seed % 7 + 1) % 9
            leaves = math.ceil((self.t - offset) / 9) * 9 + offset
            self.t = leaves + (12 if crossing else 5) + R.expovariate(.8)
            self.enter(to)
            self.board()
            if self.playing:
                name, at, chunk, pace = self.playing
                self.play(name, at, chunk, R.randint(1, 4), pace)
            else:
                self.pastime()

    for site, spec in SITES.items():
        for b in range(spec[0]):  # platform screens
            r = Rider(U(0, 2), site)
            r.box = b
            while r.t < END:
                r.get(boards[site][b % 2], 0, again=True)
                r.t += 2
        for t in arrivals(spec[5] * 1.15, -30, END):
            r = Rider(t, site)
            r.open_app()
            r.board()
            if site == "aerodrome" or R.random() < .02:
                r.get(flights, 1, again=True)
            if site in ("gannet", "skerry") and R.random() < .2:
                r.get(camera, 1, again=True)
            r.pastime()
            if R.random() < .02:
                r.get(R.choice(boards[R.choice(list(SITES))]), 1, again=True)
            if R.random() < .3:
                r.enter(site)  # a walk along the platform
                r.pastime()
            if R.random() < .45:
                r.ride("skerry" if site == "gannet" and R.random() < .3 else None)

    for landed in (U(5, 15), U(42, 52), U(72, 82)):
        for _ in range(R.randint(45, 80)):
            r, guide = Rider(landed + R.gammavariate(2, 2.5), "aerodrome"), guides()
            for name in shell:
                r.get(name, .05)
            for name in [guide[0]] + R.sample(guide[1:], R.randint(0, 3)):
                r.get(name, 1.5)
            r.pan("customs")
            r.ride()

    for site, rate in dict(kiln=1.7, skerry=.6, customs=.6, ropewalk=.45, poly=.35, gannet=.25, aerodrome=.08).items():
        starts = list(arrivals(rate, -40, horn)) + list(arrivals(rate * 1.5, goal + 2, goal + 10))
        for t in starts:
            r, lag = Rider(t, site), U(2, 5) if R.random() < .9 else U(8, 20)
            q = "high" if R.random() < .4 else "low"
            stop = min(t + 4 + R.expovariate(1 / 24), horn + U(1, 19))
            while t < stop:
                r.t, k = t, math.floor((t - lag) / 2)
                r.get(playlist, .08, again=True)
                if k >= 0:
                    r.get(f"cormorants/live/{q}/{7300 + k}.m4s")
                if R.random() < .03:
                    q = "low" if q == "high" else "high"
                t += 2

    for site, n in dict(kiln=270, skerry=45, customs=70, ropewalk=40, poly=45, gannet=25, aerodrome=8).items():
        for _ in range(n):
            r = Rider(goal + 3.5 + (R.gammavariate(1.6, 3) if site == "kiln" else 2 + R.gammavariate(2, 6)), site)
            r.get(score, .3)
            r.get(replay, 5)
            if r.t > goal + 8.5 and R.random() < .3:
                r.get(reverse, 3)

    for site, n in dict(gannet=330, skerry=100, customs=150, ropewalk=45, poly=25, kiln=35, aerodrome=20).items():
        coast = site in ("gannet", "skerry")
        for _ in range(n):
            r = Rider(fog + 1.5 + (R.gammavariate(1.5, 3) if coast else 3 + R.gammavariate(2, 6)), site)
            r.get(notice, 2)
            if R.random() < .6:
                r.get(busmap, 3)
            if coast:
                if R.random() < .25:
                    for name in refunds:
                        r.get(name, 1)
                if site == "gannet" and R.random() < .5:
                    r.pan("customs")
                    r.ride("customs")
                else:
                    for _ in range(R.randint(1, 3)):
                        r.get(camera, 4, again=True)
                        r.get(notice, 3, again=True)
                if r.t > fog + 17 and R.random() < .4:
                    r.get(busmap, again=True)

    for _ in range(430):
        r = Rider(horn + R.gammavariate(2, 2.6), "kiln")
        r.open_app()
        r.board()
        if r.t > horn + 3.5 and R.random() < .35:
            r.play(highlights, 0, 524288, R.randint(1, 3), 1.6)
        r.ride("customs" if R.random() < .65 else "ropewalk")

    events.sort(key=lambda e: e[0])
    for t, name in ((0, "warmup"), (WARM, "third-period"), (fog, "fog"), (horn, "final-horn")):
        ms = int(t * 1000)
        events.insert(bisect.bisect_left([e[0] for e in events], ms), (ms, "phase", "", "", "", name))
    rtts = [(a, b, 1 if a == b else max(2, round((SITES[a][4] + SITES[b][4]) * U(.9, 1.15))))
            for a, b in itertools.combinations_with_replacement(SITES, 2)]
    os.makedirs(out, exist_ok=True)
    for name, header, rows in (
            ("sites", "site,boxes,uplink_mbit,box_mbit,disk_mb", [(s,) + v[:4] for s, v in SITES.items()]),
            ("rtt", "a,b,rtt_ms", rtts), ("objects", "name,bytes,site", objects),
            ("events", "ms,op,client,box,object,arg", events)):
        with open(os.path.join(out, name + ".csv"), "w", newline="") as f:
            w = csv.writer(f, lineterminator="\n")
            w.writerow(header.split(","))
            w.writerows(rows)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit("usage: python3 fog.py SEED DIR")
    main(int(sys.argv[1]), sys.argv[2])
