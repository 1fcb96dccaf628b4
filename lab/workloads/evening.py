#!/usr/bin/env python3
"""evening.py SEED OUT_DIR: a match evening on Harborline, by an author who had seen no rule or generator."""
import csv, itertools, math, os, random, sys

R = random.Random(int(sys.argv[1]))
OUT = sys.argv[2]
KB, MB, END = 1000, 1000000, 75.0
# site: boxes, uplink, box link, disk, ms from the metro core
SITES = {
    'depot':   (2, 1000, 1000, 450, 1),
    'central': (4, 600, 1000, 260, 1),
    'market':  (3, 300, 500, 180, 3),
    'parkway': (3, 300, 500, 180, 6),
    'arena':   (5, 600, 1000, 200, 7),
    'mall':    (3, 250, 500, 180, 10),
    'airport': (2, 250, 500, 220, 19),
    'ferry':   (2, 120, 300, 130, 41),
}
PUBLIC = [s for s in SITES if s != 'depot']
NEXT = {'central': ['market', 'market', 'airport', 'ferry', 'mall'], 'market': ['central', 'parkway'],
        'parkway': ['market', 'arena', 'mall'], 'arena': ['parkway'], 'mall': ['parkway', 'central'],
        'airport': ['central'], 'ferry': ['central']}
size, origin, events = {}, {}, []


def logn(med, sigma, lo, hi):
    return int(min(hi, max(lo, R.lognormvariate(math.log(med), sigma))))


def group(pattern, n, site, med, sigma, lo, hi):
    names = [pattern % i for i in range(n)]
    for o in names:
        size[o], origin[o] = logn(med, sigma, lo, hi), site
    return names


def zipf(names, a):
    names = list(names)
    cum = list(itertools.accumulate((i + 2) ** -a for i in range(len(names))))
    return lambda: R.choices(names, cum_weights=cum)[0]


def emit(t, op, client, box, o, arg=''):
    if t < END:
        events.append((int(t * 1000), op, client, box, o, arg))


def any_box(s):  # the box by the main entrance hears the most people
    return '%s-%d' % (s, R.choices(range(SITES[s][0]), [1 / (1 + .35 * i) for i in range(SITES[s][0])])[0])


# Catalogue
shell = zipf(group('app/shell/chunk-%02d.js', 36, 'depot', 28 * KB, .9, 2 * KB, 220 * KB), .9)
thumb = zipf(group('news/img/%04d.webp', 800, 'depot', 42 * KB, .8, 3 * KB, 300 * KB), .95)
story = group('news/story/%03d.json', 150, 'depot', 7 * KB, .6, KB, 40 * KB)
pick_story = zipf(story, 1.1)
table = zipf(group('transit/timetable/%03d.pdf', 120, 'depot', 110 * KB, .6, 20 * KB, 500 * KB), .7)
clip = zipf(group('video/archive/%02d.mp4', 40, 'depot', 2 * MB, .5, 700 * KB, 5 * MB), 1.0)
ads = zipf(group('ads/spot/%02d.jpg', 40, 'central', 130 * KB, .5, 40 * KB, 400 * KB), .6)
alerts = group('transit/alerts/%d.json', 1, 'depot', 4 * KB, .2, KB, 9 * KB)[0]
score = group('match/score/%d.json', 1, 'arena', 2 * KB, .2, KB, 4 * KB)[0]
atlas = group('maps/atlas/metro-%d.pmtiles', 1, 'depot', 48 * MB, 0, 0, 50 * MB)[0]
shows = zipf(group('video/show/%d.mp4', 5, 'depot', 20 * MB, .25, 12 * MB, 28 * MB), 1.0)
bundle = group('app/bundle/rider-%d.pak', 1, 'depot', 9 * MB, 0, 0, 50 * MB)[0]
board, menus, menu, tiles, tile, spots = {}, {}, {}, {}, {}, {}
for s in PUBLIC:
    board[s] = group('transit/board/%s-%%d.json' % s, 1, 'depot', 6 * KB, .3, 2 * KB, 15 * KB)[0]
    menus[s] = group('menus/%s/%%02d.jpg' % s, 60 if s in ('arena', 'mall') else 18, s, 65 * KB, .7, 8 * KB, 400 * KB)
    menu[s] = zipf(menus[s], 1.0)
    tiles[s] = group('maps/%s/%%03d.pbf' % s, 130, 'depot', 26 * KB, .8, KB, 150 * KB)
    tile[s] = zipf(tiles[s], .9)
    spots[s] = R.uniform(.08, .92)
cells, at = [], 16384  # the atlas's packed tiles, at unaligned offsets
while at < size[atlas] - 200 * KB:
    n = logn(40 * KB, .6, 4 * KB, 160 * KB)
    cells.append((at, at + n - 1))
    at += n

# Publishes. Whatever is read by range keeps its size.
publishers = itertools.count(1)


def republish(o, times, site):
    c, b = next(publishers), any_box(site)
    for t in times:
        emit(t, 'put', c, b, o, max(KB, int(size[o] * R.uniform(.9, 1.1))))


def every(gap):
    t = R.uniform(.2, gap)
    while t < END:
        yield t
        t += gap * R.uniform(.85, 1.15)


for s in PUBLIC:
    republish(board[s], every(4), 'depot')
    for o in R.sample(menus[s][:12], 2):
        republish(o, [R.uniform(3, 72)], s)
republish(score, every(2), 'arena')
republish(alerts, every(9), 'depot')
for o in story[:6]:
    republish(o, every(25), 'depot')
for i in R.sample(range(10), 3):
    republish('app/shell/chunk-%02d.js' % i, [R.uniform(29, 32)], 'depot')
emit(R.uniform(30, 34), 'put', next(publishers), 'depot-1', bundle, size[bundle])
fresh = {}


def first_publish(t, o, n, site):
    fresh[o] = n
    emit(t, 'put', next(publishers), any_box(site), o, n)
    return t + 1.2, o  # when it is first linked to


photos = [first_publish(t, 'match/photo/%03d.jpg' % i, logn(75 * KB, .4, 25 * KB, 200 * KB), 'arena')
          for i, t in enumerate(every(2.5))]
live = [first_publish(t, 'match/live/%03d.m4s' % i, logn(190 * KB, .15, 120 * KB, 280 * KB), 'arena')
        for i, t in enumerate(every(2))]
GOAL = R.uniform(42, 45)
goal = first_publish(GOAL - 1.2, 'match/replay/goal.mp4', R.randint(1000, 1300) * KB, 'arena')[1]
first_publish(GOAL - 1.2, 'match/replay/goal.jpg', 48 * KB, 'arena')
detour = first_publish(59, 'transit/notice/way-home.png', 85 * KB, 'depot')[1]


# Riders
class Rider:
    def __init__(self, n, site):
        self.id, self.fan = n, site == 'arena' or R.random() < .2
        self.weight = min(6, R.paretovariate(2))
        self.path, t = [(-99, site, any_box(site))], R.uniform(-10, 15)
        if site == 'arena' and R.random() < .65:  # leaves by one of three trains
            t = R.choice([58, 62, 66])
            self.path.append((t + R.uniform(0, 2), 'parkway', any_box('parkway')))
            s = R.choice(['market', 'central', 'central', 'mall'])
            self.path.append((t + R.uniform(6, 7.5), s, any_box(s)))
            return
        while t < END:
            t += R.uniform(8, 28)
            if site != 'arena' and R.random() < .55:
                site = R.choice(NEXT[site])
                t = math.ceil(t / 6) * 6 + PUBLIC.index(site) * .8 + R.random()  # trains come in bunches
            self.path.append((t, site, any_box(site)))

    def where(self, t):
        return [p for p in self.path if p[0] <= t][-1][1:]

    def get(self, t, o, span=None):
        emit(t, 'get', self.id, self.where(t)[1], o, '%d-%d' % span if span else '')


homes = R.choices(PUBLIC, [23, 11, 8, 33, 12, 8, 5], k=5000)
riders = [Rider(1000 + i, s) for i, s in enumerate(homes)]
fans = [r for r in riders if r.fan]


def picker(rs):
    cum = list(itertools.accumulate(r.weight for r in rs))
    return lambda: R.choices(rs, cum_weights=cum)[0]


def arrivals(rate, top, t=0.0):
    while t < END:
        t += R.expovariate(top)
        if R.random() * top < rate(t):
            yield t


def stream(r, t, o, first, step, count, gap):
    n = size.get(o) or fresh[o]
    for i in range(count):
        a = first + i * step
        if a < n:
            r.get(t + i * gap * R.uniform(.95, 1.05), o, (a, min(n, a + step) - 1))


def burst(r, t, pick, n):
    for o in dict.fromkeys(pick() for _ in range(n)):
        r.get(t + R.uniform(.02, .3), o)


def session(r, t):
    s = r.where(t)[0]
    venue = s in ('arena', 'mall')
    kind = R.choices('open board map atlas news menu match table clip show live'.split(),
                     [9, 8 if venue else 32, 11, 5, 15, 17 if venue else 5, 24 if r.fan else 1,
                      3, 3.2, 1.1, 1.3 if r.fan and s != 'arena' else 0])[0]
    if kind == 'open':
        r.get(t, alerts)
        burst(r, t, shell, R.randint(2, 5))
        if R.random() < .5:
            r.get(t + .4, ads())
    elif kind == 'board':
        b = board[s if R.random() < .75 else R.choice(NEXT[s])]
        for i in range(R.randint(1, 3)):
            r.get(t + i * R.uniform(2.8, 3.2), b)
    elif kind == 'map':
        burst(r, t, tile[s if R.random() < .7 else R.choice(PUBLIC)], R.randint(2, 7))
    elif kind == 'atlas':
        r.get(t, atlas, (0, 16383))
        i = int(R.gauss(spots[s], .025) * len(cells)) if R.random() < .85 else R.randrange(len(cells))
        for k in range(R.randint(2, 4)):
            r.get(t + .1 + .05 * k, atlas, cells[(i + k) % len(cells)])
    elif kind == 'news':
        r.get(t, pick_story())
        burst(r, t, thumb, R.randint(1, 5))
    elif kind == 'menu':
        burst(r, t, menu[s], R.randint(1, 4))
    elif kind == 'match':
        r.get(t, score)
        r.get(t + R.uniform(2, 5), score)
        up = [o for u, o in photos if u <= t]
        if up and R.random() < .6:
            r.get(t + .1, up[max(0, len(up) - 1 - int(R.expovariate(.5)))])
    elif kind == 'table':
        r.get(t, table())
    elif kind == 'clip':
        o = clip()
        if R.random() < .12:
            r.get(t, o)
        else:
            stream(r, t, o, 0, 262144, 1 + int(R.expovariate(.5)), 1)
    elif kind == 'show':
        o = shows()
        stream(r, t, o, 0 if R.random() < .5 else R.randrange(size[o] // 393216) * 393216, 393216, R.randint(2, 8), 2)
    else:
        lag = R.uniform(.1, 2)
        for u, o in [p for p in live if p[0] > t - 2][:R.randint(3, 9)]:
            r.get(u + lag, o)


anyone, a_fan = picker(riders), picker(fans)
for t in arrivals(lambda t: 192 if t < 4 else 182, 192):
    session(anyone(), t)
for t in arrivals(lambda t: .35 if t > 35 else .08, .35):  # app updates: whole, or a patch's ranges
    if R.random() < .25:
        anyone().get(t, bundle)
    else:
        stream(anyone(), t, bundle, R.choice([0, 2, 5]) * 1048576, 524288, 3, .4)
for t in arrivals(lambda t: 80 * min(1, (t - GOAL) / 2.5) * math.exp(-max(0, t - GOAL - 4) / 5), 80, GOAL):
    r = a_fan()
    r.get(t, score)
    r.get(t + .05, 'match/replay/goal.jpg')
    if R.random() < .45:
        stream(r, t + .3, goal, 0, 262144, R.choice([1, 1, 2, 3, 5]), .8)
for r in fans:  # leavers look up the way home on reaching the platform
    t, s, _ = r.path[1]
    if r.path[0][1] == 'arena' and s == 'parkway' and R.random() < .4:
        t = max(t, 60.2) + R.expovariate(.7)
        r.get(t, detour)
        r.get(t + .1, board['parkway'])

for t, name in [(0, 'warmup'), (25, 'evening'), (41, 'goal'), (57, 'homeward')]:
    emit(t, 'phase', '', '', '', name)
events.sort(key=lambda e: (e[0], e[1] != 'phase'))


def write(name, header, rows):
    with open(os.path.join(OUT, name), 'w', newline='') as f:
        w = csv.writer(f, lineterminator='\n')
        w.writerow(header.split(','))
        w.writerows(rows)


def rtt(a, b):
    return 1 if a == b else 3 if {a, b} == {'arena', 'parkway'} else 1 + SITES[a][4] + SITES[b][4]


os.makedirs(OUT, exist_ok=True)
write('sites.csv', 'site,boxes,uplink_mbit,box_mbit,disk_mb', [(s,) + v[:4] for s, v in SITES.items()])
write('rtt.csv', 'a,b,rtt_ms', [(a, b, rtt(a, b)) for a, b in itertools.combinations_with_replacement(SITES, 2)])
write('objects.csv', 'name,bytes,site', [(o, size[o], origin[o]) for o in size])
write('events.csv', 'ms,op,client,box,object,arg', events)
