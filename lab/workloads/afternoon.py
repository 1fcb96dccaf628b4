#!/usr/bin/env python3
"""A minute of an ordinary late weekday afternoon on a harbour city's edge network.

Seven sites (rail stations, a ferry pier, a mall, a quiet arena and an airport
stop) serve riders who arrive on foot or in trainloads, use one or two apps, and
sometimes ride on to another site. Independent publishers supply departure
boards, map tiles, app bundles, menus, news, podcasts, clips, adverts and a
seldom-read archive. Phones skip files they already hold, signs poll on timers,
players read media by range, and publishers keep issuing versions and new items.

Usage: python3 afternoon.py SEED OUTDIR
"""
import csv
import itertools
import math
import os
import random
import sys
from collections import namedtuple

WARMUP, END = 25.0, 65.0  # seconds
LEAD = 60.0               # visits begin before the clock, so it starts in mid-flow
VISITS_PER_S = 82
KB, MB = 1000, 1000000

Site = namedtuple("Site", "boxes uplink box_mbit disk leg_ms xy crowd headway apps")
APPS = ("boards", "map", "news", "food", "shop", "podcast", "club", "ticket", "archive")
SITES = {
    "customhouse": Site(5, 1000, 1000, 900, 1, (0, 0), 30, 13, (34, 14, 20, 8, 2, 5, 4, 11, 2)),
    "ropewalk": Site(4, 600, 1000, 600, 2, (4, 2), 20, 19, (38, 13, 21, 5, 1, 6, 4, 10, 2)),
    "saltmarket": Site(3, 500, 1000, 600, 4, (-3, 5), 15, 0, (9, 15, 9, 27, 30, 1, 4, 3, 2)),
    "gannetpark": Site(3, 1000, 1000, 1200, 3, (9, -6), 6, 0, (12, 13, 6, 14, 3, 1, 40, 8, 3)),
    "northpier": Site(2, 200, 500, 300, 15, (-7, -8), 8, 47, (33, 12, 22, 8, 1, 9, 3, 10, 2)),
    "airfield": Site(3, 400, 1000, 450, 9, (24, 13), 14, 31, (24, 27, 11, 11, 5, 3, 1, 14, 4)),
    "heathend": Site(2, 200, 300, 300, 24, (-21, 18), 7, 38, (41, 9, 23, 3, 1, 8, 4, 10, 1)),
}


class Shelf:
    """Items with Zipf-like popularity, most popular first."""

    def __init__(self, rng, items, skew):
        self.rng, self.items = rng, list(items)
        self.cum = list(itertools.accumulate((i + 1.7) ** -skew for i in range(len(self.items))))

    def pick(self):
        return self.rng.choices(self.items, cum_weights=self.cum)[0]


class Day:
    def __init__(self, seed):
        self.rng = random.Random(seed)
        self.objects, self.size, self.events = [], {}, []
        self.ids = itertools.count(1)
        self.fresh = {"news": [], "club": []}
        self.catalogue()
        self.publishers()
        self.signs()
        self.crowds()

    def sized(self, median, spread=0.5):
        factor = math.exp(max(-2.2, min(2.2, self.rng.gauss(0, 1))) * spread)
        return max(KB, int(median * factor))

    def add(self, name, median, site, spread=0.5):
        self.size[name] = self.sized(median, spread)
        self.objects.append((name, self.size[name], site))
        return name

    def shelf(self, pattern, n, median, site, skew, spread=0.5):
        items = [self.add(pattern % i, median, site, spread) for i in range(n)]
        self.rng.shuffle(items)
        return Shelf(self.rng, items, skew)

    def box(self, site):
        """Boxes by the main entrance see more people than the others."""
        n = SITES[site].boxes
        return "%s-%d" % (site, self.rng.choices(range(n), [0.78 ** i for i in range(n)])[0])

    def emit(self, t, op, client, box, name, arg=""):
        if 0 <= t < END:
            self.events.append((int(t * 1000), op, client, box, name, arg))

    def catalogue(self):
        add, shelf, rng = self.add, self.shelf, self.rng
        self.home = dict(nextstop="customhouse", wayfind="ropewalk", courier="customhouse",
                         grabandgo="saltmarket", arcade="saltmarket", gannets="gannetpark",
                         farecard="ropewalk", earshot="airfield")
        self.shell = {}
        for app, site in self.home.items():
            self.shell[app] = (add(app + "/app/config.json", 3 * KB, site),
                               add(app + "/app/main.js", 260 * KB, site),
                               shelf(app + "/app/chunk-%02d.js", 18, 35 * KB, site, 1.0, 0.8))
        self.alerts = add("nextstop/alerts.json", 4 * KB, "customhouse")
        self.front = add("courier/front.json", 22 * KB, "customhouse", 0.2)
        self.feed = add("gannets/feed.json", 12 * KB, "gannetpark", 0.2)
        self.fares = shelf("farecard/fares/zone-%02d.json", 30, 6 * KB, "ropewalk", 1.1)
        self.revoked = add("farecard/gates/revoked.bin", 90 * KB, "ropewalk", 0.1)
        self.lines = shelf("nextstop/timetables/route-%03d.json", 140, 24 * KB, "customhouse", 1.0)
        self.stories = Shelf(rng, [
            (add("courier/stories/%d.json" % i, 9 * KB, "customhouse"),
             add("courier/photos/%d.webp" % i, 65 * KB, "customhouse", 0.7))
            for i in range(8400, 8000, -1)], 1.15)
        self.products = shelf("arcade/products/sku-%04d.webp", 700, 38 * KB, "saltmarket", 0.8)
        self.clips = shelf("gannets/clips/reel-%02d.mp4", 32, 1800 * KB, "gannetpark", 1.1, 0.6)
        self.squad = shelf("gannets/photos/%03d.webp", 110, 55 * KB, "gannetpark", 0.9)
        self.episodes = shelf("earshot/episodes/%02d.opus", 9, 9 * MB, "airfield", 1.0, 0.3)
        self.banners = shelf("brightwall/banners/%02d.webp", 45, 28 * KB, "saltmarket", 0.8)
        self.spots = shelf("brightwall/spots/%02d.mp4", 8, 2500 * KB, "saltmarket", 0.6, 0.3)
        self.archive = shelf("harborline/library/doc-%04d.pdf", 900, 42 * KB, "customhouse", 0.35, 1.0)
        self.packs = Shelf(rng, [add("wayfind/offline/centre.pack", 17 * MB, "ropewalk", 0.05),
                                 add("wayfind/offline/region.pack", 42 * MB, "ropewalk", 0.05),
                                 add("farecard/kiosk/update.img", 26 * MB, "ropewalk", 0.05)], 2.0)
        self.boards, self.tiles, self.plans, self.stalls = {}, {}, {}, {}
        for s, site in SITES.items():
            self.boards[s] = shelf("nextstop/live/%s/board-%%d.json" % s,
                                   site.boxes if site.headway else 1, 3 * KB, s, 0.8, 0.3)
            self.plans[s] = add("wayfind/indoor/%s.svg" % s, 280 * KB, "ropewalk")
            self.tiles[s] = {(x, y): add("wayfind/tiles/%s/%d-%d.pbf" % (s, x + 5, y + 5), 24 * KB, "ropewalk", 0.7)
                             for x in range(-5, 6) for y in range(-5, 6)}
            self.stalls[s] = Shelf(rng, [
                (add("grabandgo/%s/stall-%d/menu.json" % (s, i), 7 * KB, s),
                 shelf("grabandgo/%s/stall-%d/dish-%%d.webp" % (s, i), 8, 36 * KB, s, 0.8))
                for i in range(16 if s == "saltmarket" else site.boxes * 2 - 2)], 0.9)

    def ticks(self, period, start=0.0):
        t = start + self.rng.uniform(0, period)
        while t < END:
            yield t
            t += period * self.rng.uniform(0.9, 1.1)

    def publishers(self):
        rng = self.rng

        def revise(name, site, times):
            client, box = next(self.ids), self.box(site)
            for t in times:
                self.emit(t, "put", client, box, name, self.sized(self.size[name], 0.04))

        for s in SITES:
            for name in self.boards[s].items:
                revise(name, s, self.ticks(rng.choice((10, 15, 20))))
            for menu, _ in self.stalls[s].items:
                if rng.random() < 0.2:
                    revise(menu, s, [rng.uniform(0, END)])
        revise(self.alerts, "customhouse", self.ticks(28))
        revise(self.front, "customhouse", self.ticks(18))
        revise(self.stories.items[1][0], "customhouse", self.ticks(22))
        revise(self.feed, "gannetpark", self.ticks(33))
        revise(self.revoked, "ropewalk", self.ticks(30))
        for name in rng.sample(self.banners.items, 3):
            revise(name, "saltmarket", [rng.uniform(0, END)])
        app, t = rng.choice(list(self.home)), rng.uniform(5, 55)
        revise(self.shell[app][1], self.home[app], [t])
        revise(self.shell[app][0], self.home[app], [t + 2])

        desk, box = next(self.ids), self.box("customhouse")
        for i, t in enumerate(self.ticks(17), 8401):
            story = ("courier/stories/%d.json" % i, "courier/photos/%d.webp" % i)
            for name, median in zip(story, (9 * KB, 65 * KB)):
                self.size[name] = self.sized(median)
                self.emit(t, "put", desk, box, name, self.size[name])
            self.fresh["news"].append((t + 3, story))
        desk, box = next(self.ids), self.box("gannetpark")
        for i, t in enumerate(self.ticks(36)):
            name = "gannets/clips/training-%d.mp4" % i
            self.size[name] = self.sized(2 * MB, 0.3)
            self.emit(t, "put", desk, box, name, self.size[name])
            self.fresh["club"].append((t + 4, name))
        for s in SITES:  # takings are uploaded, and nobody reads them today
            till, box = next(self.ids), self.box(s)
            for i, t in enumerate(self.ticks(50)):
                self.emit(t, "put", till, box, "farecard/takings/%s/%d.bin" % (s, i), self.sized(120 * KB))

    def signs(self):
        for s, site in SITES.items():
            for b in range(site.boxes):
                box = "%s-%d" % (s, b)
                polls = [(self.boards[s].pick(), 5) for _ in range(5 if site.headway else 1)]
                polls += [(self.alerts, 10), (self.revoked, 30)]
                for name, period in polls:
                    client = next(self.ids)
                    for t in self.ticks(period):
                        self.emit(t, "get", client, box, name)
                client = next(self.ids)
                for t in self.ticks(70):
                    self.emit(t, "get", client, box, self.spots.pick())

    def crowds(self):
        rng = self.rng
        total = sum(site.crowd for site in SITES.values())
        for s, site in SITES.items():
            rate = VISITS_PER_S * site.crowd / total * rng.uniform(0.92, 1.08)
            walking = rate * (0.65 if site.headway else 1)
            t = -LEAD
            while t < END:
                t += rng.expovariate(walking)
                self.visit(t, s)
            if site.headway:
                for t in self.ticks(site.headway, -LEAD):
                    for _ in range(int((rate - walking) * site.headway * rng.uniform(0.7, 1.3))):
                        self.visit(t + rng.gammavariate(2, 3), s)

    def elsewhere(self, s):
        others = [o for o in SITES if o != s]
        return self.rng.choices(others, [SITES[o].crowd / math.dist(SITES[s].xy, SITES[o].xy) ** 0.5
                                         for o in others])[0]

    def visit(self, t, s):
        rng = self.rng
        client, box, held = next(self.ids), self.box(s), set()
        newcomer = rng.random() < (0.3 if s == "airfield" else 0.08)
        bound_for = self.elsewhere(s)

        def get(name, live=False, arg=""):
            nonlocal t
            if live or arg or name not in held:
                held.add(name)
                self.emit(t, "get", client, box, name, arg)
                t += rng.uniform(0.01, 0.09)

        def linger(median):
            nonlocal t, box
            t += rng.lognormvariate(math.log(median), 0.55)
            if rng.random() < 0.08:
                box = self.box(s)

        def launch(app):
            config, main, chunks = self.shell[app]
            get(config)
            if newcomer or rng.random() < 0.04:
                get(main)
                for _ in range(3):
                    get(chunks.pick())
            elif rng.random() < 0.15:
                get(chunks.pick())

        def some(again, most):
            n = 1
            while n < most and rng.random() < again:
                n += 1
            return range(n)

        def play(name, step, gap, again, first=0):
            nonlocal t
            for i in some(again, 12):
                if first >= self.size[name]:
                    break
                get(name, arg="%d-%d" % (first, min(first + step, self.size[name]) - 1))
                first += step
                t += gap * rng.uniform(0.8, 1.2) if i else 0.3

        def latest(kind, shelf, chance):
            out = [item for since, item in self.fresh[kind] if since <= t]
            return rng.choice(out[-3:]) if out and rng.random() < chance else shelf.pick()

        for turn in some(0.27, 3):
            if turn and SITES[s].headway and SITES[bound_for].headway and rng.random() < 0.3:
                s, bound_for = bound_for, s
                box = self.box(s)
                linger(18)
            app = rng.choices(APPS, SITES[s].apps)[0]
            if app == "boards":
                launch("nextstop")
                get(self.alerts, True)
                board = self.boards[s if rng.random() < 0.8 else bound_for].pick()
                if rng.random() < 0.35:
                    get(self.lines.pick())
                for _ in some(0.5, 6):
                    get(board, True)
                    linger(7)
            elif app == "map":
                launch("wayfind")
                area = s if rng.random() < 0.65 else bound_for
                if rng.random() < 0.25:
                    get(self.plans[area])
                x, y = round(rng.gauss(0, 1.3)), round(rng.gauss(0, 1.3))
                for _ in some(0.55, 7):
                    for dx, dy in ((0, 0), (1, 0), (0, 1), (1, 1)):
                        if (x + dx, y + dy) in self.tiles[area]:
                            get(self.tiles[area][x + dx, y + dy])
                    x, y = x + rng.randint(-1, 1), y + rng.randint(-1, 1)
                    linger(2)
                if rng.random() < 0.005:
                    get(self.packs.items[rng.random() < 0.25])
            elif app == "news":
                launch("courier")
                get(self.front, True)
                for _ in some(0.5, 6):
                    linger(5)
                    for name in latest("news", self.stories, 0.15):
                        get(name)
                    if rng.random() < 0.4:
                        get(self.banners.pick())
            elif app == "food":
                launch("grabandgo")
                for _ in some(0.35, 4):
                    menu, dishes = self.stalls[s if rng.random() < 0.88 else bound_for].pick()
                    get(menu, True)
                    for _ in range(rng.randint(1, 5)):
                        get(dishes.pick())
                    linger(5)
            elif app == "shop":
                launch("arcade")
                get(self.banners.pick())
                for _ in some(0.5, 6):
                    for _ in range(4):
                        get(self.products.pick())
                    linger(3)
            elif app == "podcast":
                launch("earshot")
                name, step = self.episodes.pick(), 131072
                if rng.random() < 0.025:
                    get(name)
                else:
                    resume = rng.randrange(self.size[name] // step) if rng.random() < 0.55 else 0
                    play(name, step, 9, 0.75, resume * step)
            elif app == "club":
                launch("gannets")
                get(self.feed, True)
                for _ in range(rng.randint(1, 4)):
                    get(self.squad.pick())
                if rng.random() < 0.45:
                    linger(3)
                    play(latest("club", self.clips, 0.2), 393216, 2.5, 0.68)
            elif app == "ticket":
                launch("farecard")
                for _ in some(0.3, 3):
                    get(self.fares.pick())
                    linger(3)
            else:
                for _ in some(0.45, 5):
                    get(self.archive.pick())
                    linger(6)
            linger(3)

    def write(self, out):
        rng = self.rng
        # One ticket machine somewhere is catching up on its software.
        self.emit(rng.uniform(0, END), "get", next(self.ids), self.box(rng.choice(list(SITES))),
                  self.packs.items[2])
        rtts = []
        for a, b in itertools.combinations_with_replacement(SITES, 2):
            p, q = SITES[a], SITES[b]
            ms = 2 if a == b else (2 + p.leg_ms + q.leg_ms + 0.5 * math.dist(p.xy, q.xy)) * rng.uniform(0.94, 1.08)
            rtts.append((a, b, round(ms)))
        phases = [(0, "phase", "", "", "", "warmup"), (int(WARMUP * 1000), "phase", "", "", "", "afternoon")]
        os.makedirs(out, exist_ok=True)
        for name, header, rows in (
                ("sites", "site,boxes,uplink_mbit,box_mbit,disk_mb", [(s,) + v[:4] for s, v in SITES.items()]),
                ("rtt", "a,b,rtt_ms", rtts),
                ("objects", "name,bytes,site", self.objects),
                ("events", "ms,op,client,box,object,arg", sorted(phases + self.events, key=lambda e: e[0]))):
            with open(os.path.join(out, name + ".csv"), "w", newline="") as f:
                w = csv.writer(f, lineterminator="\n")
                w.writerow(header.split(","))
                w.writerows(rows)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit("usage: python3 afternoon.py SEED OUTDIR")
    Day(int(sys.argv[1])).write(sys.argv[2])
