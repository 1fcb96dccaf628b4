#!/usr/bin/env python3
"""festival.py SEED OUT_DIR

Late on the Saturday afternoon of a festival weekend; one second stands for one minute.
Shoppers drift home, fans arrive for the evening's acts, and a signal failure holds the
trains on one branch. People follow itineraries and open apps; each app session is a burst
of requests. Phones keep what they have fetched, except live documents, which they poll.
"""
import bisect, collections, csv, itertools, math, os, random, sys

WARM, END, LEAD = 20, 80, 25  # LEAD: sessions begin before the clock does
KB, MB = 1000, 1000000
# name: kind, boxes, position (km), backhaul (ms), box_mbit, disk as a share of the catalogue
SITES = {
    'central':   ('station', 4, (0, 0),    1,  1000, .48),
    'junction':  ('station', 3, (9, 4),    2,  1000, .42),
    'parkgate':  ('station', 2, (17, 9),   4,  1000, .36),
    'northend':  ('station', 2, (8, 26),   9,  500,  .28),
    'seaside':   ('station', 2, (-33, -14), 17, 500, .28),
    'galleria':  ('mall',    3, (-2, 2),   2,  1000, .45),
    'outlets':   ('mall',    3, (30, -12), 12, 1000, .38),
    'stadium':   ('venue',   4, (18, 10),  4,  1000, .46),
    'parkfield': ('venue',   2, (19, 12),  22, 500,  .33),
}
PARENT = dict(junction='central', parkgate='junction', northend='junction', seaside='central',
              galleria='central', outlets='junction', stadium='parkgate', parkfield='parkgate')
STATIONS, MALLS, VENUES = ([s for s in SITES if SITES[s][0] == k] for k in ('station', 'mall', 'venue'))
LINE = dict(central='red', junction='red', parkgate='park', northend='north', seaside='coast')


def dist(a, b):
    return math.dist(SITES[a][2], SITES[b][2])


def route(a, b):
    def up(s):
        return [s] + (up(PARENT[s]) if s in PARENT else [])
    x, y = up(a), up(b)
    meet = next(s for s in x if s in y)
    return x[:x.index(meet) + 1] + y[:y.index(meet)][::-1]


def generate(seed):
    R = random.Random(seed)
    U, P = R.uniform, lambda p: R.random() < p
    objects, size, puts, gets = [], {}, [], []

    def logn(median, sigma, hi):
        return int(min(hi, max(KB, R.lognormvariate(math.log(median), sigma))))

    def obj(name, n, site='central'):
        objects.append((name, n, site))
        size[name] = n
        return name

    def zipf(items, s):
        items = list(items)
        cum = list(itertools.accumulate((i + 1.5) ** -s for i in range(len(items))))
        return lambda: R.choices(items, cum_weights=cum)[0]

    def weighted(**w):
        return R.choices(list(w), list(w.values()))[0]

    # ---- the day's story
    broken = R.choice(['northend', 'parkgate', 'seaside'])
    fail = U(33, 44)
    clear = fail + U(19, 26)
    stuck_at = {broken, PARENT[broken]}
    headliner, sale_at, sale_mall = U(58, 68), U(24, 52), R.choice(MALLS)

    # ---- the catalogue
    shell, bundle, patch = {}, {}, {}
    for app in ('ride', 'shop', 'fest'):
        shell[app] = [obj(f'apps/{app}/static/{R.getrandbits(32):08x}.{R.choice(["js", "js", "css", "woff2", "svg"])}',
                          logn(28 * KB, 1.1, 420 * KB)) for _ in range(36)]
        shell[app] = zipf(shell[app], 1.1)
        obj(f'apps/{app}/config.json', logn(5 * KB, .3, 20 * KB))
        bundle[app] = [obj(f'apps/{app}/{o}/bundle.zip', int(U(5, 13) * MB)) for o in ('ios', 'android')]
        patch[app] = zipf([obj(f'apps/{app}/patch/from-{41 - i}.bin', logn(450 * KB, .5, 2 * MB)) for i in range(6)], 1.5)
    tile = {s: zipf([obj(f'maps/{s}/{15 + min(3, i // 20)}/{i}.pbf', logn(24 * KB, .7, 200 * KB))
                     for i in range(130)], 1.0) for s in SITES}
    plan = {s: obj(f'maps/{s}/floorplan.svg', logn(210 * KB, .4, 600 * KB), s) for s in SITES}
    region = obj('maps/region/offline.pmtiles', int(U(36, 46) * MB))
    block = zipf(R.sample(range(size[region] // 65536), 500), .9)
    table = zipf([obj(f'transit/timetable/weekend/route-{i}.json', logn(14 * KB, .7, 120 * KB)) for i in range(260)], .95)
    board = {s: obj(f'transit/departures/{s}.json', logn(5 * KB, .3, 14 * KB), s) for s in STATIONS}
    trains = {l: obj(f'transit/positions/{l}.pb', logn(9 * KB, .3, 25 * KB)) for l in sorted(set(LINE.values()))}
    alerts = obj('transit/alerts/current.json', 2400)
    stores, offers, parking = {}, {}, {}
    goods = {}
    for c in range(64):  # chains share their pictures between malls
        where = MALLS if P(.4) else [R.choice(MALLS)]
        home = 'central' if len(where) > 1 else where[0]
        items = [(obj(f'shop/store-{c}/item-{i}/thumb.webp', logn(13 * KB, .5, 60 * KB), home),
                  obj(f'shop/store-{c}/item-{i}/photo.webp', logn(105 * KB, .65, 800 * KB), home))
                 for i in range(R.randint(12, 42))]
        st = dict(index=obj(f'shop/store-{c}/listing.json', logn(16 * KB, .5, 80 * KB), home), home=home, items=items,
                  flyer=obj(f'shop/store-{c}/weekend-flyer.pdf', logn(700 * KB, .6, 4 * MB), home))
        goods[c] = st
        for m in where:
            stores.setdefault(m, []).append(st)
    for m in MALLS:
        R.shuffle(stores[m])
        stores[m] = zipf(stores[m], 1.0)
        offers[m] = obj(f'shop/{m}/offers.json', logn(20 * KB, .2, 40 * KB), m)
        parking[m] = obj(f'shop/{m}/parking.json', 1300, m)
    menu, menus = {}, []
    for s in SITES:
        v = [(obj(f'food/{s}/stall-{i}/menu.json', logn(6 * KB, .5, 30 * KB), s),
              [obj(f'food/{s}/stall-{i}/dish-{j}.webp', logn(38 * KB, .5, 200 * KB), s) for j in range(R.randint(3, 8))])
             for i in range(5 if s in STATIONS else 20)]
        menu[s] = zipf(v, .85)
        menus += [(m, s) for m, _ in v if s not in STATIONS]
    acts = [dict(bio=obj(f'fest/acts/{a}/bio.json', logn(4 * KB, .4, 15 * KB)),
                 photo=obj(f'fest/acts/{a}/portrait.webp', logn(90 * KB, .5, 400 * KB)),
                 audio=obj(f'fest/acts/{a}/preview.m4a', logn(420 * KB, .2, 800 * KB))) for a in range(70)]
    act = zipf(acts, 1.1)
    lineup = obj('fest/lineup.json', 31 * KB, 'stadium')
    feed = obj('fest/feed.json', 12 * KB, 'stadium')
    queues = {v: obj(f'fest/{v}/queues.json', 2200, v) for v in VENUES}
    stage = {v: obj(f'fest/{v}/now-playing.json', 1600, v) for v in VENUES}
    old_clip = zipf([obj(f'fest/clips/earlier-{i}.mp4', logn(2200 * KB, .75, 16 * MB), R.choice(VENUES)) for i in range(75)], 1.0)
    old_photo = zipf([obj(f'fest/wall/earlier-{i}.webp', logn(70 * KB, .6, 500 * KB), R.choice(VENUES)) for i in range(650)], .8)
    advert = zipf([obj(f'ads/banner/{i}.webp', logn(32 * KB, .5, 150 * KB)) for i in range(120)], 1.2)
    spot = zipf([obj(f'ads/screen/{i}.mp4', logn(1800 * KB, .5, 6 * MB)) for i in range(22)], .8)
    helpdoc = zipf([obj(f'help/{R.choice(["en", "en", "es", "zh", "fr"])}/{i}.html', logn(11 * KB, .6, 90 * KB)) for i in range(320)], .7)
    catalogue = sum(size.values())

    # ---- publishing: each publisher keeps to one box
    publishers = {}

    def put(t, who, site, name, n):
        size.setdefault(name, n)
        cid, box = publishers.setdefault((who, site), (900000 + len(publishers), f'{site}-{R.randrange(SITES[site][1])}'))
        if 0 <= t < END:
            puts.append((int(t * 1000), 'put', cid, box, name, n))
        return name

    def revise(t, who, site, name, grow=1):
        put(t, who, site, name, max(KB, int(size[name] * grow * U(.94, 1.06))))

    def every(gap, a=0, b=END):
        t = a + U(0, gap)
        while t < b:
            yield t
            t += gap * U(.9, 1.1)

    for s in STATIONS:
        for t in every(1.8):
            revise(t, 'board', s, board[s], 1.4 if s in stuck_at and fail < t < clear else 1)
    for n in trains.values():
        for t in every(1.5):
            revise(t, 'signalling', 'central', n)
    for t in [*every(14, 0, fail), fail + .5, *every(3, fail + 2, clear), *every(9, clear)]:
        revise(t, 'control', 'central', alerts, 2.8 if fail < t < clear else 1)
    for v in VENUES:
        for t in every(2.5):
            revise(t, 'gates', v, queues[v])
        for t in every(5):
            revise(t, 'stage', v, stage[v])
    for m in MALLS:
        for t in every(4):
            revise(t, 'carpark', m, parking[m])
        for t in [*every(25)] + [sale_at + .8] * (m == sale_mall):
            revise(t, 'marketing', m, offers[m])
    for t in every(3):
        revise(t, 'media', 'stadium', feed)
    for t in (fail + 9, headliner - 4):
        revise(t, 'media', 'stadium', lineup)
    revise(fail + 3, 'release', 'central', 'apps/ride/config.json')
    for t in every(1.3):
        n, s = R.choice(menus)  # sold out, or back on
        revise(t, n, s, n)
    for t in every(1.4):
        st = stores[R.choice(MALLS)]()
        revise(t, st['index'], st['home'], st['index'])
    wall, clips = [], []  # (time from which apps link to it, name, appeal)
    t = 0
    while (t := t + R.expovariate(3.2 if t > headliner else 1.7)) < END:
        v = weighted(stadium=2, parkfield=1)
        n = put(t, f'fan{R.randrange(150)}', v, f'fest/wall/{R.getrandbits(40):010x}.webp', logn(80 * KB, .6, 600 * KB))
        wall.append((t + 2, n, min(30, R.paretovariate(1.2))))
    for i, t in enumerate(every(8, 0, END - 5)):
        clips.append((t + 3, put(t, 'video', R.choice(VENUES), f'fest/clips/live-{i}.mp4', logn(1600 * KB, .4, 4 * MB)), R.paretovariate(1.5)))
    clips.append((headliner + 4, put(headliner + 1.5, 'video', 'stadium', 'fest/clips/headliner-opens.mp4', int(U(2, 3) * MB)), 14))
    notice = put(fail + 1, 'control', 'central', f'transit/alerts/signal-failure-{broken}.html', 9 * KB)
    for t in every(6, fail + 5, clear + 4):
        revise(t, 'control', 'central', notice, 1.3)
    busmap = put(fail + 4, 'control', 'central', f'transit/alerts/replacement-buses-{broken}.png', int(U(280, 380) * KB))
    bustimes = put(fail + 4.5, 'control', 'central', f'transit/timetable/replacement-{broken}.json', 7 * KB)
    refund = obj('help/en/delay-repay.html', 18 * KB)
    catalogue += size[refund]
    deals = [put(sale_at - 3 + .35 * i, 'marketing', sale_mall, f'shop/{sale_mall}/happy-hour/{i}.webp', logn(55 * KB, .4, 160 * KB)) for i in range(8)]
    deal = zipf(deals, .8)

    def recent(items, t, life):
        live = [(n, w * math.exp((at - t) / life)) for at, n, w in items if at <= t]
        return R.choices([n for n, _ in live], [w for _, w in live])[0] if live else None

    # ---- people: stays of (from, to, site, box)
    class Person:
        pass

    def stay(p, t, d, s):
        end = t + d
        while t < end:  # walking about changes the nearest box; main entrances see more people
            e = min(end, t + U(8, 45))
            k = SITES[s][1]
            p.stays.append((t, e, s, f'{s}-{R.choices(range(k), [1 / (1 + .3 * i) for i in range(k)])[0]}'))
            t = e
        return end

    def travel(p, t, a, b):
        path = route(a, b)
        for x, y in zip(path, path[1:]):
            walk = dist(x, y) < 4
            if x in STATIONS:
                if walk:
                    leave = t + U(1, 2.5)
                else:  # trains run to a timetable, so people arrive in batches
                    off = sum(map(ord, x + y)) % 7
                    leave = math.ceil((t + 1.5 - off) / 7) * 7 + off
                    if {x, y} == stuck_at and fail < leave < clear:
                        leave = min(clear + U(0, 5), max(leave, fail + 8) + U(5, 30))
                t = stay(p, t, leave - t, x)
            t += U(2, 5) if walk else 2 + dist(x, y) * .4
        return stay(p, t, U(1, 3), b) if b in STATIONS else t

    present = collections.defaultdict(list)
    for i in range(16000):
        p = Person()
        p.id, p.stays, p.has = i + 1, [], set()
        p.kind, p.keen = weighted(shop=38, fest=36, ride=26), min(6, R.lognormvariate(0, .7))
        home = weighted(central=4, junction=2, northend=2.5, seaside=2, parkgate=.5)
        if p.kind == 'shop':
            p.goal, t, drives = weighted(galleria=3, outlets=2), R.triangular(-200, 90, -70), P(.4)
            t = stay(p, t if drives else travel(p, t, home, p.goal), U(35, 130), p.goal)
            if P(.12):
                v = R.choice(VENUES)
                stay(p, travel(p, t, p.goal, v), 200, v)
            elif not drives:
                travel(p, t, p.goal, home)
        elif p.kind == 'fest':
            p.goal = weighted(stadium=3, parkfield=2)
            t = travel(p, U(-220, -30) if P(.35) else R.gauss(headliner - 55, 24), home, p.goal)
            if p.goal == 'parkfield' and P(.55):
                t = stay(p, t, max(5, headliner - U(4, 22) - t), 'parkfield')
                stay(p, t + U(3, 6), 200, 'stadium')
            else:
                travel(p, stay(p, t, U(110, 330), p.goal), p.goal, home)
        else:
            p.goal = R.choice([s for s in STATIONS if s != home])
            travel(p, U(-70, END), home, p.goal)
        p.starts = [s[0] for s in p.stays]
        for a, b, s, _ in p.stays:
            for sec in range(max(-LEAD, math.ceil(a)), min(END, math.ceil(b))):
                present[sec].append((p, s))

    # ---- app sessions
    load = collections.Counter()

    def get(p, t, name, live=False, rng=''):
        a, b, _, box = p.stays[max(0, bisect.bisect_right(p.starts, t) - 1)]
        if name is None or not a <= t < b or (not live and (name, rng) in p.has):
            return  # out of coverage, or already on the phone
        p.has.add((name, rng))
        load[math.floor(t)] += 1
        if 0 <= t < END:
            gets.append((int(t * 1000), 'get', p.id, box, name, rng))

    def burst(p, t, names):
        for n in names:
            get(p, t + U(.02, .25), n)

    def watch(p, t, name):
        for first in range(0, size[name], 524288):
            get(p, t, name, rng=f'{first}-{min(size[name], first + 524288) - 1}')
            t += U(.5, 1.1)
            if P(.42):
                break

    def launch(p, t, app):
        if app not in p.has:
            p.has.add(app)
            get(p, t, f'apps/{app}/config.json', True)
            if P(.2):
                burst(p, t, [shell[app]() for _ in range(R.randint(2, 7))])
            if P(.02):
                get(p, t + .3, patch[app]())
            elif P(.0015):
                get(p, t + .3, bundle[app][p.id % 2])
        if P(.25):
            burst(p, t + .1, [advert()])
        return t + U(.05, .2)

    def ride(p, t, s):
        t = launch(p, t, 'ride')
        at = s if s in STATIONS else PARENT[s]
        hit = fail + 2.5 < t < clear + 6 and P(.9 if s in stuck_at else .25)
        get(p, t, alerts, True)
        u = t
        for _ in range(1 + int(R.expovariate(.55 if hit else 1.1))):
            get(p, u, board[at], True)
            if P(.45):
                get(p, u + .05, trains[LINE[broken if hit else at]], True)
            if hit and u > t:
                get(p, u + .03, alerts, True)
            u += U(1.5, 3)
        if P(.2):
            get(p, t + U(.3, 1), board[R.choice(STATIONS)], True)
        if P(.3):
            burst(p, t + .6, [table() for _ in range(R.randint(1, 3))])
        if hit:
            get(p, t + .4, notice, True)
            if t > fail + 6 and P(.5):
                burst(p, t + 1, [busmap, bustimes])
            if P(.12):
                get(p, t + 2, refund)

    def maps(p, t, s):
        where = s if P(.75) else p.goal
        if P(.3):
            get(p, t, plan[where])
        for k in range(R.randint(1, 2)):
            burst(p, t + k * .8, [tile[where]() for _ in range(R.randint(3, 6))])
        if P(.12):
            for k in range(3):
                b = block() * 65536
                get(p, t + .1 * k, region, rng=f'{b}-{b + 65535}')

    def shop(p, t, s):
        t = launch(p, t, 'shop')
        m = s if s in MALLS else p.goal if p.goal in MALLS else R.choice(MALLS)
        get(p, t, offers[m], True)
        if P(.12):
            get(p, t + .1, parking[m], True)
        if m == sale_mall and t > sale_at + 1.5 and P(.9 * math.exp((sale_at - t) / 18)):
            burst(p, t + .2, [deal() for _ in range(4)])
        if P(.8):
            st = stores[m]()
            get(p, t + .5, st['index'], True)
            seen = st['items'][:R.randint(3, 5)] if P(.65) else R.sample(st['items'], 5)
            burst(p, t + .6, [a for a, _ in seen])
            for k in range(int(R.expovariate(.7))):
                get(p, t + 1.3 + k * .7, R.choice(seen if P(.7) else st['items'])[1])
            if P(.04):
                get(p, t + 2, st['flyer'])

    def food(p, t, s):
        for k in range(R.randint(1, 2)):
            m, dishes = menu[s]()
            get(p, t + k, m, True)
            burst(p, t + k + .05, dishes[:R.randint(1, 4)])

    def fest(p, t, s):
        t = launch(p, t, 'fest')
        v = s if s in VENUES else p.goal if p.goal in VENUES else 'stadium'
        get(p, t, stage[v], True)
        if P(.5):
            get(p, t + .05, lineup, True)
        if P(.4):
            get(p, t + .1, queues[v], True)
        if P(.5):
            a = acts[0] if abs(t - headliner) < 10 and P(.5) else act()
            burst(p, t + .6, [a['bio'], a['photo']] + [a['audio']] * P(.12))

    def social(p, t, s):
        get(p, t, feed, True)
        for k in range(1 + int(R.expovariate(.4))):
            get(p, t + .1 + .35 * k, P(.6) and recent(wall, t, 12) or old_photo())
        if P(.45 if t > headliner + 4 else .25):
            watch(p, t + 1, P(.65) and recent(clips, t, 18) or old_clip())

    def support(p, t, s):
        burst(p, t, [helpdoc() for _ in range(R.randint(1, 2))])

    APPS = [ride, maps, shop, food, fest, social, support]

    def eager(p, s, t):
        w = p.keen * (2.6 if s in STATIONS else 1)
        if s in stuck_at and fail + 1 < t < clear:
            w *= 2
        if s == sale_mall and t > sale_at + 1:
            w *= 1 + 1.6 * math.exp((sale_at - t) / 8)
        if s in VENUES and t > headliner:
            w *= 1.35
        return w

    base = None
    for sec in range(-LEAD, END):
        here = present[sec]
        w = [eager(p, s, sec) for p, s in here]
        base = base or sum(w)
        # The total follows the crowd, damped to stay inside the lab's budget.
        target = min(630, 480 * (sum(w) / base) ** .4)
        cum = list(itertools.accumulate(w))
        while load[sec] < target and len(gets) < 10 ** 6:
            p, s = R.choices(here, cum_weights=cum)[0]
            if s in STATIONS:
                mix = [60, 12, 14 if p.kind == 'shop' else 2, 4, 16 if p.kind == 'fest' else 1, 12 if p.kind == 'fest' else 4, 3]
            elif s in MALLS:
                mix = [12, 12, 55, 15, 1, 3, 2]
            else:
                mix = [14 if sec > fail else 5, 13, .5, 17, 33, 42 if sec > headliner else 27, 2]
            R.choices(APPS, mix)[0](p, sec + R.random(), s)
    # Fixed screens poll their boards and now and then load a new advertisement.
    for i, (s, k) in enumerate((s, k) for s in SITES for k in range(SITES[s][1])):
        p = Person()
        p.id, p.has, p.stays, p.starts = 800000 + i, set(), [(0, END, s, f'{s}-{k}')], [0]
        for t in every(2):
            get(p, t, board.get(s) or stage.get(s) or parking[s], True)
        for t in every(45):
            get(p, t, spot())

    events = sorted(puts + gets, key=lambda e: e[0])
    events.insert(bisect.bisect_left([e[0] for e in events], WARM * 1000), (WARM * 1000, 'phase', '', '', '', 'weekend'))
    events.insert(0, (0, 'phase', '', '', '', 'warmup'))

    # ---- uplinks: twice the worst five seconds of plain per-box LRU caches, which fetch
    # whole objects from the publisher's site, plus two remote copies of each publish.
    disk = {s: int(catalogue * SITES[s][5] / MB) for s in SITES}
    cur = {n: (0, b, s) for n, b, s in objects}
    cache, used = collections.defaultdict(collections.OrderedDict), collections.Counter()
    flow = {s: collections.Counter() for s in SITES}
    for ms, op, _, box, n, arg in events:
        s = box.rsplit('-', 1)[0]
        if op == 'put':
            cur[n] = (ms + 1, arg, s)
            flow[s]['out', ms // 5000] += 2 * arg
        elif op == 'get':
            v, b, origin = cur[n]
            c = cache[box]
            if (n, v) not in c:
                c[n, v] = b
                used[box] += b
                if origin != s:
                    flow[s]['in', ms // 5000] += b
                    flow[origin]['out', ms // 5000] += b
            c.move_to_end((n, v))
            while used[box] > disk[s] * MB:
                used[box] -= c.popitem(last=False)[1]
    sites = [(s, SITES[s][1], max(200, math.ceil(2 * max(flow[s].values()) * 8 / 5 / MB / 100) * 100), SITES[s][4], disk[s]) for s in SITES]
    rtt = [(a, b, 2 if a == b else min(80, round((2 + SITES[a][3] + SITES[b][3] + dist(a, b) * .35) * U(.92, 1.08))))
           for a, b in itertools.combinations_with_replacement(SITES, 2)]
    return sites, rtt, objects, events


def main():
    if len(sys.argv) != 3:
        sys.exit('usage: festival.py SEED OUT_DIR')
    out = sys.argv[2]
    os.makedirs(out, exist_ok=True)
    heads = dict(sites='site,boxes,uplink_mbit,box_mbit,disk_mb', rtt='a,b,rtt_ms',
                 objects='name,bytes,site', events='ms,op,client,box,object,arg')
    for (name, head), rows in zip(heads.items(), generate(int(sys.argv[1]))):
        with open(os.path.join(out, name + '.csv'), 'w', newline='') as f:
            csv.writer(f, lineterminator='\n').writerows([head.split(','), *rows])
    with open(os.path.join(out, 'compression.txt'), 'w') as f:
        f.write('60\n')


if __name__ == '__main__':
    main()
