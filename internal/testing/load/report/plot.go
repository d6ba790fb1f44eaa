package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"strconv"
	"strings"
)

// The edges of the two panels, in the SVG's coordinates. plot.svg.tmpl positions its fixed
// labels around them.
const (
	panelLeft, panelRight           = 80, 980
	latencyTop, latencyBottom       = 90, 400
	throughputTop, throughputBottom = 430, 550
)

//go:embed plot.svg.tmpl
var plotSource string

type plot struct {
	Title                 string
	IntervalSeconds       float64
	Left, Right           int
	TimeTicks, ValueTicks []tick
	Latencies             []series
	ThroughputPath        string
	// InfiniteMarks holds the x coordinates of the intervals with an infinite latency.
	InfiniteMarks []float64
}

type tick struct {
	Coordinate float64
	Label      string
}

type series struct {
	Label, Color, Path string
	LegendX            int
}

// axis maps a value to a coordinate.
type axis func(value float64) float64

func newLinearAxis(low, high, from, to float64) axis {
	return func(value float64) float64 { return math.Round(10*(from+(to-from)*(value-low)/(high-low))) / 10 }
}

func (a axis) newTick(value float64) tick {
	return tick{Coordinate: a(value), Label: strconv.FormatFloat(value, 'f', -1, 32)}
}

func (a axis) listTicks(step, high float64) []tick {
	var ticks []tick
	for index := range int(high/step) + 1 {
		ticks = append(ticks, a.newTick(float64(index)*step))
	}
	return ticks
}

// WritePlot writes an SVG image of the transactions' latency and throughput over time.
func (r *Report) WritePlot(output io.Writer) error {
	endSeconds := float64(len(r.Intervals)) * intervalSeconds
	timeAxis := newLinearAxis(0, endSeconds, panelLeft, panelRight)
	p := &plot{
		Title: r.formatTitle(), IntervalSeconds: intervalSeconds, Left: panelLeft, Right: panelRight,
		TimeTicks: timeAxis.listTicks(roundUpStep(endSeconds/16), endSeconds),
	}
	p.addLatencyPanel(r, timeAxis)
	p.addThroughputPanel(r, timeAxis)
	return template.Must(template.New("plot").Parse(plotSource)).Execute(output, p)
}

func (p *plot) addLatencyPanel(r *Report, timeAxis axis) {
	lowestMs, highestMs := math.Inf(1), 2.0
	for _, interval := range r.Intervals {
		for _, latency := range []Latency{interval.P50, interval.P99, interval.WorstP99, interval.Max} {
			if interval.Count > 0 && latency != Infinite {
				lowestMs, highestMs = min(lowestMs, latency.Milliseconds()), max(highestMs, latency.Milliseconds())
			}
		}
		if interval.Max == Infinite {
			p.InfiniteMarks = append(p.InfiniteMarks, timeAxis(interval.StartSeconds+intervalSeconds/2))
		}
	}
	// Adjacent steps differ by a factor of at most 2.5.
	lowestMs, highestMs = roundUpStep(max(1, min(lowestMs, highestMs)/2.5)), roundUpStep(highestMs)
	exponentAxis := newLinearAxis(math.Log(lowestMs), math.Log(highestMs), latencyBottom, latencyTop)
	latencyAxis := axis(func(ms float64) float64 { return exponentAxis(math.Log(min(max(ms, lowestMs), highestMs))) })
	for ms := lowestMs; ms <= highestMs; ms = roundUpStep(1.5 * ms) {
		p.ValueTicks = append(p.ValueTicks, latencyAxis.newTick(ms))
	}
	addSeries := func(label, color string, legendOffset int, getLatency func(Interval) Latency) {
		path := r.buildPath(timeAxis, func(i Interval) (float64, bool) { return latencyAxis(getLatency(i).Milliseconds()), i.Count > 0 })
		p.Latencies = append(p.Latencies, series{Label: label, Color: color, Path: path, LegendX: panelLeft + legendOffset})
	}
	addSeries("max", "#b0b0b0", 350, func(i Interval) Latency { return i.Max })
	addSeries("worst runtime's p99", "#d55e00", 160, func(i Interval) Latency { return i.WorstP99 })
	addSeries("p99", "#0072b2", 80, func(i Interval) Latency { return i.P99 })
	addSeries("p50", "#009e73", 0, func(i Interval) Latency { return i.P50 })
}

func (p *plot) addThroughputPanel(r *Report, timeAxis axis) {
	getRate := func(interval Interval) float64 { return float64(interval.ReceiptCount) / intervalSeconds }
	highest := 3.0
	for _, interval := range r.Intervals {
		highest = max(highest, getRate(interval))
	}
	step := roundUpStep(highest / 4)
	highest = math.Ceil(highest/step) * step
	rateAxis := newLinearAxis(0, highest, throughputBottom, throughputTop)
	p.ValueTicks = append(p.ValueTicks, rateAxis.listTicks(step, highest)...)
	p.ThroughputPath = r.buildPath(timeAxis, func(i Interval) (float64, bool) { return rateAxis(getRate(i)), true })
}

// buildPath connects the centers of the intervals that have a y coordinate.
func (r *Report) buildPath(timeAxis axis, getY func(Interval) (y float64, found bool)) string {
	var path strings.Builder
	connected := false
	for _, interval := range r.Intervals {
		x := timeAxis(interval.StartSeconds + intervalSeconds/2)
		y, found := getY(interval)
		if found && !connected {
			fmt.Fprintf(&path, "M%g %g", x, y)
		}
		// An isolated point becomes a line of length 0, which round caps draw as a dot.
		if connected = found; found {
			fmt.Fprintf(&path, "L%g %g", x, y)
		}
	}
	return path.String()
}

// roundUpStep returns the least of 1, 2 and 5 times a power of ten that is at least step.
func roundUpStep(step float64) float64 {
	power := math.Pow10(int(math.Floor(math.Log10(step))))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= step {
			return factor * power
		}
	}
	return 10 * power
}
