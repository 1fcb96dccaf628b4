#!/usr/bin/env python3
"""The lost-property auction. Usage: python3 auction.py SEED DIR

Once a year Harborline sells what was left on its trains. The sale is in the
Tallow Lane tram shed on a wet Sunday; 100 seconds here are 50 minutes there.

0-35 s (warmup): viewing. Bargain hunters ride in, install the bidding app and
leaf through 420 lots, each by their own taste. Dealers walk the catalogue in
order and dip into condition reports. The auctioneer's stream is already on.
From 35 s: the sale. A lot is knocked down every few seconds. Bidders look at
it and at the next ones, and poll a bid sheet that is republished as bids rise.
Some follow from the overflow room in Corders Arcade, or from a platform.
About 55 s: a clerk finds an old maker's label in an unclaimed cello. The lot
is withdrawn, its photos are reshot, and the local paper posts a clip. Word
goes from phone to phone, mostly between people in the same station. Some who
see it go on to search the register for things they once lost themselves.
From 76 s: the small goods are done. Winners fetch a receipt made just for them
and leave by tram in batches, while cyclists arrive for the bicycle lots.

All the while it is Sunday for everybody else: departure boards, map tiles,
menus, a radio station, and podcasts and old films read in ranges and often
dropped. At about 64 s an island ferry lands passengers who have been offline
all weekend and catch up on the paper and on app updates. At the ice rink,
parents watch a skating test and fetch each child's video as it is uploaded.
"""
import csv, itertools, math, os, random, sys

seed, out = int(sys.argv[1]), sys.argv[2]
R = random.Random(seed)
U, P = R.uniform, lambda p: R.random() < p
END, WARM = 100.0, 35.0
# boxes, uplink, box link, disk, position in ms
SITES = {'tallow': (4, 1000, 600, 520, (0, 0)), 'exchange': (5, 1500, 1000, 1200, (7, 3)),
         'corders': (3, 700, 500, 600, (10, -2)), 'quay': (3, 700, 500, 380, (16, 14)),
         'rink': (2, 500, 400, 420, (-9, 18)), 'wendle': (3, 500, 400, 340, (29, -12)),
         'marshend': (2, 400, 300, 260, (-28, -20))}
S = list(SITES)
def dist(a, b): return math.dist(SITES[a][4], SITES[b][4])
size, born, initial, ev = {}, {}, [], []
def sz(m, s=.5): return int(max(1000, min(m * 6, 5e7, R.lognormvariate(math.log(m), s))))
def obj(n, b, site):
    size[n], born[n] = int(b), -9
    initial.append((n, int(b), site))
    return n
def put(t, n, b, site):
    if t < END:
        size.setdefault(n, int(b)); born.setdefault(n, t)
        ev.append((int(t * 1000), 'put', 1 + S.index(site), site + '-%d' % (len(n) % SITES[site][0]), n, int(b)))
    return n
def zipf(items, a):
    items = list(items); R.shuffle(items)
    c = list(itertools.accumulate((i + 2) ** -a for i in range(len(items))))
    return lambda: R.choices(items, cum_weights=c)[0]
def revised(n, b, site, gap, t=0):
    obj(n, b, site); t += U(.2, gap)
    while t < END:
        put(t, n, b * U(.9, 1.1), site); t += gap * U(.7, 1.3)
    return n
def stream(n, b, site):
    return [put(.1 + 2 * i, '%s/%04d.m4s' % (n, i), b * U(.8, 1.2), site) for i in range(50)]

lots = [dict(thumb=obj('saleroom/lot%03d/thumb.webp' % i, sz(11e3), 'tallow'),
             photos=[obj('saleroom/lot%03d/view%d.jpg' % (i, k), sz(105e3), 'tallow') for k in range(R.randint(1, 4))],
             report=obj('saleroom/lot%03d/condition.pdf' % i, sz(330e3, .7), 'exchange') if P(.25) else None)
        for i in range(420)]
tastes = [zipf(range(k, 340, 5), U(.7, 1.1)) for k in range(5)]
bikes = zipf(range(340, 420), .8)
app = obj('apps/gavel/bundle-3.2.bin', 3.4e6, 'exchange')
index = revised('saleroom/catalogue/index.json', 46e3, 'tallow', 13)
bids = revised('saleroom/rostrum/bids.json', 2400, 'tallow', 1.2, WARM - 2)
rostrum, radio = stream('live/rostrum', 230e3, 'tallow'), stream('live/harbour-fm', 32e3, 'quay')
ice = stream('live/rink-test', 310e3, 'rink')
boards = {s: revised('running/%s/board.json' % s, 5e3, 'exchange', 6) for s in S}
tiles = {s: zipf([obj('maps/%s/%03d.pbf' % (s, i), sz(28e3, .8), 'exchange') for i in range(110)], .9) for s in S}
menus = {s: zipf([obj('traders/%s/menu%02d.webp' % (s, i), sz(70e3), s) for i in range(30 if s == 'corders' else 8)], 1) for s in S}
register = zipf([obj('lostproperty/register/day%03d.json' % i, sz(19e3), 'marshend') for i in range(730)], .35)
pods = zipf([obj('listen/show%02d/ep%d.opus' % (i // 4, i % 4), sz(3.2e6), 'quay') for i in range(56)], .85)
films = zipf([obj('museum/reels/%02d.mp4' % i, U(12e6, 44e6), 'wendle') for i in range(6)], .7)
updates = zipf([obj('apps/%s/bundle.bin' % n, b, 'exchange') for n, b in
                [('tickets', 6.2e6), ('tides', 9e5), ('parking', 2.1e6), ('cyclehire', 3e6), ('rewards', 1.4e6)]], 1)
old_news = zipf([obj('courier/weekend/%03d.html' % i, sz(60e3, .7), 'corders') for i in range(240)], .95)
front = revised('courier/front/index.html', 85e3, 'corders', 17)
news = [put(t, 'courier/sunday/%02d.html' % i, sz(75e3), 'corders') for i, t in enumerate(sorted(U(1, 94) for _ in range(13)))]
skaters = [put(6 + i * 6.5 + U(0, 2), 'skateclub/test/skater%02d.mp4' % i, sz(2.2e6, .3), 'rink') for i in range(14)]
calls, t, n = [], WARM, R.randint(20, 240)
while t < END:
    calls.append((t, n)); t += U(2, 4.6); n += 1
    if t > 84 and n < 340: n = 340
FIND = U(53, 57)
cello = lots[[n for t, n in calls if t <= FIND][-1] + 1]
for k, n in enumerate(cello['photos']): put(FIND + 2 + k, n, sz(260e3, .2), 'tallow')
label = put(FIND + 1, 'saleroom/notices/cello-label.jpg', 410e3, 'tallow')
clip = put(FIND + 3, 'courier/video/cello.mp4', 1.9e6, 'corders')
expert = put(FIND + 24, 'courier/video/luthier.mp4', 2.8e6, 'wendle')

ids = itertools.count(100)
door = {s: [U(.5, 1.8) for _ in range(SITES[s][0])] for s in S}
def somewhere(): return R.choices(S, [1, 9, 5, 3, 1, 4, 2])[0]
class Rider:
    def __init__(r, t, site): r.id, r.t, r.seen = next(ids), t, set(); r.enter(site)
    def enter(r, s): r.site, r.box = s, '%s-%d' % (s, R.choices(range(len(door[s])), door[s])[0])
    def wait(r, mean): r.t += R.expovariate(1 / mean)
    def get(r, n, arg='', again=False):
        if n and 0 <= r.t < END and r.t >= born[n] + .8 and (again or (n, arg) not in r.seen):
            r.seen.add((n, arg)); ev.append((int(r.t * 1000), 'get', r.id, r.box, n, arg))
        r.t += U(.01, .09)
    def ride(r, to):
        if to == r.site: return
        for s in ([to] if 'exchange' in (r.site, to) else ['exchange', to]):
            r.get(boards[r.site], again=True)
            r.t += (S.index(r.site) * 1.3 - r.t) % 6 + 2 + dist(r.site, s) / 9 + U(0, 1.2)
            r.enter(s)
            if P(.5): r.get(tiles[s]())
    def lot(r, i, keen):
        r.get(lots[i]['thumb'])
        if P(keen):
            for n in lots[i]['photos']:
                r.get(n); r.wait(.25)
                if P(.3): break
            if P(.3): r.get(lots[i]['report'])
    def follow(r, segs, until):
        i = max(0, int((r.t - U(1.2, 4)) / 2)); r.t = max(r.t, 1.2 + 2 * i)
        while r.t < min(until, END) and i < len(segs):
            t = r.t; r.get(segs[i]); r.t = t + 2; i += 1
    def ranges(r, n, step, quit):
        at = 0 if P(.65) else R.randrange(size[n] // step + 1) * step
        while at < size[n] and r.t < END:
            r.get(n, '%d-%d' % (at, min(size[n], at + step) - 1)); at += step; r.t += U(.8, 1.6)
            if P(quit): break
    def paper(r):
        r.get(front)
        for _ in range(R.randint(1, 4)):
            r.wait(1); fresh = [n for n in news if born[n] + 1 < r.t]
            r.get(fresh[-min(len(fresh), 1 + int(R.expovariate(.6)))] if fresh and P(.5) else old_news())

for k in range(520):  # bidders; the last of them come for the bicycles
    late = k >= 400
    r = Rider(U(58, 84) if late else U(-25, 38), somewhere())
    taste = bikes if late else R.choice(tastes)
    if P(.25): r.get(app)
    r.get(index)
    for _ in range(R.randint(2, 7)): r.lot(taste(), .3); r.wait(.4)
    r.ride(R.choices(['tallow', 'corders', r.site], [7, 2, 1])[0])
    leave = END if late or P(.3) else U(76, 86) if P(.8) else U(45, 76)
    while r.t < leave:
        if r.t > WARM and P(.62):
            r.get(bids, again=True)
            r.lot([n for t, n in calls if t <= r.t][-1] + R.choice([0, 0, 0, 1, 2]), .45)
        else: r.lot(taste(), .35)
        if r.t > FIND + 2 and P(.15): r.get(label); r.get(index, again=True)
        if P(.04): r.enter(r.site); r.get(menus[r.site]())
        if r.site != 'tallow' and P(.13): r.follow(rostrum, r.t + U(6, 22))
        r.wait(2.6)
    if leave < END:
        if P(.3):
            n = put(r.t, 'saleroom/receipts/%d.pdf' % r.id, sz(38e3, .2), 'tallow'); r.t += 2; r.get(n)
        r.ride(somewhere()); r.paper()
for _ in range(22):  # dealers
    r = Rider(U(0, 70), R.choice(['tallow', 'tallow', 'wendle', 'corders']))
    for i in range(R.randrange(0, 340, 20), 420):
        r.lot(i, .25); r.wait(.25)
        if P(.012): break
todo = [(FIND + 4 + U(0, 4), R.choice(['tallow', 'corders', 'corders', 'exchange']), 0) for _ in range(55)]
for t, s, hop in todo:  # word of the cello
    r = Rider(t, s); r.get(label)
    if P(.55): r.get(clip)
    if P(.4): r.wait(1); r.get(cello['thumb']); r.get(cello['photos'][0])
    if P(.25):
        for _ in range(R.randint(2, 9)): r.wait(.6); r.get(register())
    if P(.12): r.follow(rostrum, r.t + U(4, 14))
    if P(.2): r.t = max(r.t, born[expert] + 1); r.wait(6); r.get(expert)
    mean = 2.1 * .8 ** hop
    for _ in range(int(mean) + P(mean % 1)):
        todo.append((t + U(1.5, 8), s if P(.7) else somewhere(), hop + 1))
FERRY = U(62, 67)
for _ in range(230):
    r = Rider(FERRY + R.gammavariate(2, 2), 'quay'); r.paper()
    if P(.3): r.get(updates())
    if P(.25): r.get(clip)
    r.ride(R.choice(['exchange', 'wendle', 'wendle', 'marshend']))
    if P(.3): r.ranges(pods(), 262144, .2)
for _ in range(85):  # skaters' families
    r = Rider(U(0, 88), 'rink' if P(.75) else somewhere()); r.follow(ice, r.t + U(4, 20))
    for n in [n for n in skaters if born[n] + 1 < r.t][-R.randint(1, 2):]: r.get(n); r.wait(2)
    r.get(menus[r.site]()); r.ride('marshend' if P(.5) else 'exchange')
for _ in range(3500):  # everybody else
    r = Rider(U(-15, END), somewhere()); r.get(boards[r.site]); x = R.random()
    if x < .3:
        s = r.site if P(.7) else somewhere()
        for _ in range(R.randint(2, 8)): r.get(tiles[s]())
    elif x < .52: r.paper()
    elif x < .67: r.get(menus[r.site]()); r.wait(1); r.get(menus[r.site]())
    elif x < .76: r.ranges(pods(), 262144, .2)
    elif x < .78: r.ranges(films(), 1048576, .25)
    elif x < .85: r.follow(radio, r.t + U(6, 30))
    elif x < .87: r.get(updates())
    elif x < .9: r.get(register())
    if P(.4): r.ride(somewhere()); r.get(menus[r.site]())

ev += [(int(t * 1000), 'phase', '', '', '', n) for t, n in [(0, 'warmup'), (WARM, 'sale'), (FIND, 'cello'), (76, 'changeover')]]
ev.sort(key=lambda e: (e[0], e[1] != 'phase'))
os.makedirs(out, exist_ok=True)
def write(name, head, rows):
    with open(os.path.join(out, name), 'w', newline='') as f:
        w = csv.writer(f, lineterminator='\n'); w.writerow(head.split(',')); w.writerows(rows)
write('sites.csv', 'site,boxes,uplink_mbit,box_mbit,disk_mb', [(s,) + SITES[s][:4] for s in S])
write('rtt.csv', 'a,b,rtt_ms', [(a, b, 2 if a == b else round(3 + dist(a, b))) for a, b in itertools.combinations_with_replacement(S, 2)])
write('objects.csv', 'name,bytes,site', initial)
write('events.csv', 'ms,op,client,box,object,arg', ev)
with open(os.path.join(out, 'compression.txt'), 'w') as f: f.write('30\n')
