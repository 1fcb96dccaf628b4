#!/usr/bin/env python3
"""homeward.py SEED OUT_DIR

An ordinary Harborline weekday, 16:50 to 18:10, at one minute a second: the
commute home, after-work shopping, and the first arrivals for a midweek game.
Journeys and publishing follow the compressed clock; the requests that make up
one screen, and video playback, keep their real spacing. People are a sample.
"""
import bisect, csv, itertools, math, os, random, sys

END, WARM, COMPRESSION = 80.0, 20.0, 60
KB, MB = 1000, 1000000
# name: kind, boxes, uplink, box link, disk / catalogue, x km, y km, access ms
SITES = {
    "central":   ("station", 4, 1000, 1000, .46,   0,   0,  1),
    "junction":  ("station", 3,  600, 1000, .40,   6,   3,  2),
    "ferry":     ("station", 2,  400, 1000, .33,  -3,  -4,  3),
    "northgate": ("station", 2,  300, 1000, .30,   9,  21,  9),
    "eastfield": ("station", 2,  300, 1000, .30,  27,   1, 17),
    "airport":   ("station", 2,  500, 1000, .40, -24, -17, 24),
    "arena":     ("stadium", 4, 1000, 1000, .46,  11,  -5,  2),
    "galleria":  ("mall",    3,  500, 1000, .38,   2,   2,  3),
    "lakeside":  ("mall",    2,  300, 1000, .33,  12,  25, 12),
}
LINES = {
    "red":   ["ferry", "central", "galleria", "junction", "northgate", "lakeside"],
    "blue":  ["airport", "ferry", "central", "junction", "eastfield"],
    "green": ["central", "junction", "arena"],
}
ORIGIN = dict(central=34, junction=12, ferry=10, northgate=4, eastfield=4, airport=10, arena=2, galleria=14, lakeside=6)
DEST = dict(central=9, junction=7, ferry=9, northgate=19, eastfield=18, airport=6, arena=14, galleria=10, lakeside=7)
HQ = "central"


def main(seed, out):
    R = random.Random(seed)
    size, home, born = {}, {}, {}
    puts = []

    def logn(median, sigma, lo=KB, hi=50 * MB):
        return int(min(hi, max(lo, R.lognormvariate(math.log(median), sigma))))

    def add(name, n, site):
        assert name not in size
        size[name], home[name] = n, site
        return name

    class Pool:
        def __init__(self, names, s, shuffle=True):
            self.names = list(names)
            if shuffle:
                R.shuffle(self.names)
            self.cum = list(itertools.accumulate((i + 1) ** -s for i in range(len(self.names))))

        def pick(self):
            return R.choices(self.names, cum_weights=self.cum)[0]

    def weighted(d):
        return R.choices(list(d), list(d.values()))[0]

    def many(fmt, n, median, sigma, site, hi=50 * MB):
        return [add(fmt % i, logn(median, sigma, hi=hi), site) for i in range(n)]

    def dist(a, b):
        return math.dist(SITES[a][5:7], SITES[b][5:7])

    def arrivals(rate, t=0.0):
        while True:
            t += R.expovariate(rate)
            if t >= END:
                return
            yield t

    def republish(t, name):
        puts.append((t, name, max(KB, int(size[name] * R.uniform(.92, 1.08)))))

    def periodic(name, every):
        t = R.uniform(0, every)
        while t < END:
            republish(t, name)
            t += every * R.uniform(.92, 1.08)

    def fresh(t, name, n, site):
        add(name, n, site)
        born[name] = t
        puts.append((t, name, n))
        return name

    # ---- catalogue
    config = add("app/config/remote.json", 9 * KB, HQ)
    alerts = add("live/alerts/network.json", 6 * KB, HQ)
    front = add("news/front/index.json", 22 * KB, HQ)
    score = add("live/arena/gameday.json", 4 * KB, "arena")
    flights = add("live/airport/flights.json", 34 * KB, "airport")
    shell = many("app/web/shell-%d.js", 4, 105 * KB, .4, HQ)
    chunks = Pool(many("app/web/chunk-%03d.js", 140, 26 * KB, .9, HQ), 1.1)
    icons = Pool(many("app/assets/icon-%03d.svg", 260, 3 * KB, .7, HQ), 1.0)
    bundles = Pool([add("app/ota/%s-r%d.bundle" % (p, r), logn(2.6 * MB, .2), HQ)
                    for r in (214, 213, 212, 211) for p in ("ios", "android")], 1.6, False)
    offline = Pool([add("maps/offline/%s.pack" % n, int(m * MB * R.uniform(.9, 1)), HQ) for n, m in
                    (("downtown", 14), ("north", 9), ("east", 8), ("coast", 11), ("region", 46))], 1.0, False)
    netmap = add("maps/network/diagram.pdf", logn(620 * KB, .15), HQ)
    overview = Pool(many("maps/tiles/z11/%03d.pbf", 160, 48 * KB, .6, HQ), 1.0)
    routes = many("timetable/routes/%03d.json", 330, 14 * KB, .8, HQ)
    all_routes = Pool(routes, .9)
    printed = Pool(many("timetable/print/%03d.pdf", 110, 290 * KB, .6, HQ), .8)
    vehicles = {l: add("live/vehicles/%s.pb" % l, logn(13 * KB, .2), "junction") for l in LINES}
    ads = many("ads/network/%03d.webp", 120, 55 * KB, .6, HQ)
    net_ads = Pool(ads, 1.1)
    spots = Pool(many("ads/screens/%02d.mp4", 26, 1.5 * MB, .45, HQ), .8)
    podcasts = Pool(many("audio/episodes/%02d.m4a", 9, 9 * MB, .35, HQ), 1.1)

    def story(i, make):
        return [make("news/story/%04d/body.json" % i, logn(9 * KB, .5), HQ),
                make("news/story/%04d/thumb.webp" % i, logn(13 * KB, .4), HQ),
                make("news/story/%04d/photo.webp" % i, logn(95 * KB, .6), HQ)]

    def clip(i, make, site):
        return [make("clips/%03d/seg-%02d.m4s" % (i, k), logn(360 * KB, .3), site) for k in range(R.randint(3, 10))]

    stories = Pool([story(i, add) for i in range(330)], 1.0)
    clips = Pool([clip(i, add, R.choice([HQ, "arena", "arena"])) for i in range(62)], 1.05)
    players = Pool(many("venue/arena/players/%03d.webp", 90, 45 * KB, .5, "arena"), .9)
    seats = Pool(many("venue/arena/seatview/%03d.jpg", 120, 150 * KB, .4, "arena"), .5)
    programme = add("venue/arena/programme.pdf", logn(2.2 * MB, .1), "arena")
    boards, tiles, floors, shops, offers, near_routes, local_ads = ({} for _ in range(7))
    for s, (kind, boxes, *_) in SITES.items():
        boards[s] = Pool(many("live/%s/departures-%%d.json" % s, boxes + 1 if kind == "station" else 1, 4 * KB, .4, s), .9, False)
        tiles[s] = Pool(many("maps/tiles/z16/%s/%%03d.pbf" % s, 190, 24 * KB, .8, HQ), 1.0)
        floors[s] = Pool(many("maps/indoor/%s/level-%%d.svg" % s, boxes + 1, 130 * KB, .5, s), 1.0, False)
        near_routes[s] = Pool(R.sample(routes, 12 * boxes), 1.0)
        local_ads[s] = Pool(many("ads/%s/%%02d.webp" % s, 14, 55 * KB, .6, s), 1.0)
        offers[s] = add("shops/%s/offers.json" % s, logn(12 * KB, .4), s)
        stores = []
        for i in range(boxes * {"station": 3, "stadium": 5, "mall": 13}[kind]):
            p = "shops/%s/%02d/" % (s, i)
            stores.append((add(p + "menu.json", logn(9 * KB, .7), s),
                           many(p + "item-%02d.webp", R.randint(5, 20), 42 * KB, .65, s)))
        shops[s] = Pool(stores, .95)
    initial = list(size)
    catalogue = sum(size.values())

    # ---- publishing
    for s in SITES:
        for b in boards[s].names:
            periodic(b, 4)
        periodic(offers[s], 40)
    for name, every in [(v, 1.5) for v in vehicles.values()] + [(alerts, 9), (front, 8), (score, 3), (flights, 4), (config, 70)]:
        periodic(name, every)
    for t in arrivals(1.3):                       # sold out, price changes
        republish(t, shops[R.choice(list(SITES))].pick()[0])
    for t in arrivals(.25):
        republish(t, R.choice(routes))
    for t in arrivals(.15):
        republish(t, R.choice(ads))
    for t in arrivals(.12):
        republish(t, stories.pick()[0])
    for i, t in enumerate(arrivals(.35)):         # tomorrow's listings: nobody reads them yet
        s = R.choice(["galleria", "lakeside", "arena"])
        fresh(t, "shops/%s/upcoming/%03d.webp" % (s, i), logn(110 * KB, .7), s)
    new_stories, new_clips = [], []               # (listed at, appeal, parts)
    for i, t in enumerate(arrivals(.16)):
        parts = story(330 + i, lambda n, b, s: fresh(t + R.uniform(0, .3), n, b, s))
        new_stories.append((t + 2.5, min(12, R.paretovariate(1.2)), parts))
        republish(t + R.uniform(8, 40), parts[0])
    for i, t in enumerate(arrivals(.06)):
        step = itertools.count()
        parts = clip(62 + i, lambda n, b, s: fresh(t + .12 * next(step), n, b, s), "arena")
        new_clips.append((t + 3.5, min(12, R.paretovariate(1.2)), parts))

    def timely(t, recent, archive):
        live = [(a * math.exp((at - t) / 35), p) for at, a, p in recent if at <= t]
        total = sum(w for w, _ in live)
        if R.random() < total / (total + 9):
            return R.choices([p for _, p in live], [w for w, _ in live])[0]
        return archive.pick()

    # ---- journeys
    hops = {s: {} for s in SITES}
    for l, stops in LINES.items():
        for a, b in zip(stops, stops[1:]):
            hops[a].setdefault(b, l)
            hops[b].setdefault(a, l)
    offset = {(a, b): R.uniform(0, 6) for a in hops for b in hops[a]}

    def path(a, b):
        for stops in LINES.values():
            if a in stops and b in stops:
                i, j = stops.index(a), stops.index(b)
                return stops[i:j + 1] if i < j else stops[j:i + 1][::-1]
        return path(a, "junction") + path("junction", b)[1:]

    def screen(t, s, dest, line, fan):
        """One thing that a person does: [(seconds later, name, range)]."""
        kind = SITES[s][0]
        mix = dict(zip(("trains", "map", "plan", "shop", "news", "clip", "game", "audio"), {
            "station": (42, 12, 12, 8, 19, 4, 1, 2),
            "mall":    (9, 15, 3, 54, 13, 4, 1, 1),
            "stadium": (5, 13, 2, 24, 9, 11, 35, 1)}[kind]))
        if fan:
            mix["game"] += 10
            mix["clip"] += 3
        what, got = weighted(mix), []
        if what == "trains":
            got = [boards[s].pick()] + [n for n, p in ((alerts, .55), (vehicles[line], .45), (boards[dest].pick(), .15),
                                                       (flights, .5 * ("airport" in (s, dest)))) if R.random() < p]
        elif what == "map":
            where = weighted({0: 66, 1: 28, 2: 6})
            where = (s, dest, R.choice(list(SITES)))[where]
            got = [overview.pick()] + [tiles[where].pick() for _ in range(R.randint(2, 7))]
            got += [n for n, p in ((floors[where].pick(), .4), (netmap, .04)) if R.random() < p]
        elif what == "plan":
            got = [R.choice([near_routes[s], near_routes[dest], all_routes]).pick() for _ in range(R.randint(1, 3))]
            if R.random() < .08:
                got.append(printed.pick())
        elif what == "shop":
            where = dest if R.random() < .2 else s
            menu, items = shops[where].pick()
            got = [offers[where]] * (R.random() < .4) + [menu] + items[:1 + int(R.expovariate(.3))]
        elif what == "news":
            got = [front] + [timely(t, new_stories, stories)[1] for _ in range(R.randint(1, 3))]
            if R.random() < .65:
                got += timely(t, new_stories, stories)[::2]
        elif what == "game":
            got = [score] + [players.pick() for _ in range(R.randint(0, 3))]
            got += [n for n, p in ((seats.pick(), .3), (programme, .015)) if R.random() < p]
        elif what == "clip":
            parts = timely(t, new_clips, clips)[:1 + int(R.expovariate(.4))]
            return [(max(.15 * k, 2.0 * (k - 1)), n, "") for k, n in enumerate(parts)]
        else:
            n, piece = podcasts.pick(), 262144
            count = -(-size[n] // piece)
            k0 = 0 if R.random() < .55 else R.randrange(count)
            return [(.8 * (k - k0), n, "%d-%d" % (k * piece, min(size[n], (k + 1) * piece) - 1))
                    for k in range(k0, min(count, k0 + R.randint(1, 4)))]
        if R.random() < .2:
            got.insert(0, chunks.pick())
        if R.random() < .2:
            got.append(icons.pick())
        if R.random() < .2:
            got.append((local_ads[s] if R.random() < .4 else net_ads).pick())
        return [(0 if k == 0 else R.uniform(.04, .25), n, "") for k, n in enumerate(got)]

    gets = []
    crowd = {s: [R.uniform(.55, 1.5) for _ in range(v[1])] for s, v in SITES.items()}

    def box_in(s):
        return "%s-%d" % (s, R.choices(range(SITES[s][1]), crowd[s])[0])

    client = 1000
    for t in arrivals(42, -75.0):
        if R.random() > .72 + .28 * math.exp(-((t - 38) / 35) ** 2):
            continue
        client += 1
        a = weighted(ORIGIN)
        b = weighted(dict(DEST, arena=DEST["arena"] * max(.4, 1 + (t - 20) / 70)))
        if R.random() < (.55 if SITES[a][0] == "mall" else .12):
            b = a
        stops, stays = path(a, b), []             # (from, to, site, box, line, attention)
        line = R.choice([l for l in LINES if a in LINES[l]])
        for i, (x, y) in enumerate(zip(stops, stops[1:])):
            line = hops[x][y]
            if i == 0:
                ready = t + R.uniform(1, 4) + (R.expovariate(1 / 10) if SITES[x][0] == "mall" else 0)
                leave = ready + (offset[x, y] - ready) % 6
            else:
                leave = t + (1 if R.random() < .8 else 7)
            stays.append((t, leave, x, box_in(x), line, 1.3))
            t = leave + 1 + dist(x, y) * .7
        linger = {"station": R.uniform(1, 5), "mall": R.uniform(8, 35), "stadium": 120}[SITES[b][0]]
        while linger > 0:                         # walking about changes boxes
            d = min(linger, R.uniform(5, 25))
            stays.append((t, t + d, b, box_in(b), line, 1.0 if SITES[b][0] == "station" else .45))
            t, linger = t + d, linger - d
        starts = [st[0] for st in stays]
        keen, opened, cached = .14 * R.lognormvariate(0, .7), False, set()
        for t0, t1, s, _, line, attention in stays:
            u = t0
            while True:
                u += R.expovariate(keen * attention)
                if u >= min(t1, END):
                    break
                reqs = screen(u, s, b, line, b == "arena")
                if not opened:
                    opened = True
                    first = [config] + (shell + [icons.pick() for _ in range(3)] if R.random() < .09 else [])
                    reqs = [(.02 * k, n, "") for k, n in enumerate(first)] + [(d + .2, n, r) for d, n, r in reqs]
                    if R.random() < .014:
                        reqs.append((.6, bundles.pick(), ""))
                    if R.random() < .0012:
                        reqs.append((.9, offline.pick(), ""))
                for d, n, r in reqs:
                    at = u + d
                    stay = stays[bisect.bisect_right(starts, at) - 1]
                    if at > stay[1] + .3 or (n, r) in cached:   # in a tunnel, or already on the phone
                        continue
                    if not n.startswith("live/") and n != front:
                        cached.add((n, r))
                    gets.append((at, client, stay[3], n, r))

    client = 100                                  # departure screens and advertising panels
    for s, v in SITES.items():
        for i in range(v[1]):
            box = "%s-%d" % (s, i)
            for n, every in ((boards[s].pick(), 1), (boards[s].pick(), 1), (alerts, 3)):
                client += 1
                t = R.uniform(0, every)
                while t < END:
                    gets.append((t, client, box, n, ""))
                    t += every
            client += 1
            have = set()
            for t in arrivals(1 / 35):
                n = spots.pick()
                if n not in have:
                    have.add(n)
                    gets.append((t, client, box, n, ""))

    # ---- files
    rows = [(0, "phase", "", "", "", "warmup"), (int(WARM * 1000), "phase", "", "", "", "weekday")]
    rows += [(int(t * 1000), "get", c, b, n, r) for t, c, b, n, r in gets if 0 <= t < END]
    via, order = {}, list(SITES)
    for t, n, nbytes in puts:
        if t < END:
            s = home[n]
            if n not in via:
                via[n] = R.randrange(SITES[s][1])
            rows.append((int(t * 1000), "put", 1 + 8 * order.index(s) + via[n], "%s-%d" % (s, via[n]), n, nbytes))
    rows.sort(key=lambda r: r[0])
    os.makedirs(out, exist_ok=True)

    def write(name, header, body):
        with open(os.path.join(out, name), "w", newline="") as f:
            w = csv.writer(f, lineterminator="\n")
            w.writerow(header.split(","))
            w.writerows(body)

    write("sites.csv", "site,boxes,uplink_mbit,box_mbit,disk_mb",
          [(s, v[1], v[2], v[3], round(v[4] * catalogue / MB)) for s, v in SITES.items()])
    write("rtt.csv", "a,b,rtt_ms",
          [(a, b, 2 if a == b else min(80, round((SITES[a][7] + SITES[b][7] + .35 * dist(a, b)) * R.uniform(.9, 1.15))))
           for a, b in itertools.combinations_with_replacement(SITES, 2)])
    write("objects.csv", "name,bytes,site", [(n, size[n], home[n]) for n in initial])
    write("events.csv", "ms,op,client,box,object,arg", rows)
    with open(os.path.join(out, "compression.txt"), "w") as f:
        f.write("%d\n" % COMPRESSION)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit("usage: homeward.py SEED OUT_DIR")
    main(int(sys.argv[1]), sys.argv[2])
