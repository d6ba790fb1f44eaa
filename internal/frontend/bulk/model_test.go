package bulk

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

// modelCall is one occurrence of the line that increments a counter.
type modelCall struct{ counter, occurrence int }

type modelRun struct {
	directory string
	// values holds each accepted call, with the counter's value after it, or 0 if that has not been reported.
	values map[modelCall]int
	// series maps each accepted counter, and lastSeries each path, to the first of the files that resume one another.
	series       map[int]*modelFile
	lastSeries   map[string]*modelFile
	newestSeries *modelFile
	// unfinishedFiles holds the contents whose last submission was interrupted, by path.
	unfinishedFiles map[string]*modelFile
	// isReplaced means that the run may have been deleted. Other runs must stay resumable.
	isReplaced bool
}

type modelFile struct {
	counters []int
	// keyedLine follows the counters' lines, and may be empty.
	keyedLine string
	// isUnchanged and isStartedNew describe the version that was last accepted under this name.
	isUnchanged, isStartedNew bool
	// startedDirectories holds the state directories in which --new has started a run for this version.
	startedDirectories []string
}

// submissionModel checks the run that each submission selects against docs/bulk.md, and that every call of a run
// executes once.
type submissionModel struct {
	*fixture
	random       *rand.Rand
	counterCount int
	files        map[string]*modelFile
	runs         map[string]*modelRun
	// lastRuns maps a path to the run that accepted it last.
	lastRuns map[string]*modelRun
	// executions maps a counter and its value to the run and the occurrence that produced it.
	executions map[[2]int]string
}

func listModelCalls(counters []int) (calls []modelCall) {
	occurrences := map[int]int{}
	for _, counter := range counters {
		calls = append(calls, modelCall{counter, occurrences[counter]})
		occurrences[counter]++
	}
	return calls
}

func (r *modelRun) hasCall(call modelCall) bool {
	_, found := r.values[call]
	return found
}

func (m *submissionModel) selectName() string {
	return fmt.Sprintf("%c.jsonl", 'a'+m.random.IntN(6))
}

func (m *submissionModel) createCounters(count int) (counters []int) {
	for range count {
		m.counterCount++
		counters = append(counters, m.counterCount)
	}
	return counters
}

// saveFile spells the lines in one of the ways in which editors save them.
func (m *submissionModel) saveFile(name string, counters []int) {
	var content string
	for _, counter := range counters {
		content += formatDistinctLines(counter, counter+1)
	}
	var keyedLine string
	if m.random.IntN(2) == 0 {
		keyedLine = fmt.Sprintf(`{"method":"increment","args":{"key":"keyed%[1]d","delta":1},"idempotency_key":"k%[1]d"}`+"\n", m.random.IntN(4))
	}
	content += keyedLine
	if m.random.IntN(3) == 0 {
		content = "\ufeff" + strings.TrimSpace(strings.ReplaceAll(content, "\n", "\r\n"))
	}
	m.writeFile(name, content)
	m.files[name] = &modelFile{counters: counters, keyedLine: keyedLine}
	m.t.Logf("write %s %v", name, counters)
}

// changeFile returns the name of a file that it may have written.
func (m *submissionModel) changeFile() string {
	name, sourceName := m.selectName(), m.selectName()
	source := m.files[sourceName]
	if source == nil {
		m.saveFile(sourceName, m.createCounters(2+m.random.IntN(6)))
		return sourceName
	}
	counters := slices.Clone(source.counters)
	index := m.random.IntN(len(counters))
	switch m.random.IntN(11) {
	case 0:
		m.saveFile(name, m.createCounters(2+m.random.IntN(6)))
	case 1:
		m.saveFile(name, counters)
	case 2:
		m.saveFile(name, slices.Concat(counters[index:], m.createCounters(2)))
	case 3:
		m.saveFile(name, slices.Concat(m.createCounters(3), counters[index:index+1], m.createCounters(3)))
	case 4:
		if target := m.files[name]; target != nil && len(counters)+len(target.counters) < 16 {
			counters = append(counters, target.counters...)
		}
		m.saveFile(name, counters)
	case 5:
		if name != sourceName {
			require.NoError(m.t, os.Rename(filepath.Join(m.directory, sourceName), filepath.Join(m.directory, name)))
			delete(m.files, sourceName)
			m.saveFile(name, counters)
		}
	case 6:
		name = sourceName
		m.saveFile(name, slices.Replace(counters, index, index+1, m.createCounters(1+m.random.IntN(2))...))
	case 7:
		name = sourceName
		m.random.Shuffle(len(counters), func(i, j int) { counters[i], counters[j] = counters[j], counters[i] })
		m.saveFile(name, append(counters, counters[index]))
	default:
		name = sourceName
	}
	return name
}

// hasOtherRunsLine reports whether the file has a call that own lacks, and whose line another run has. own may be nil.
func (m *submissionModel) hasOtherRunsLine(file *modelFile, own *modelRun) bool {
	for _, call := range listModelCalls(file.counters) {
		for _, other := range m.runs {
			if (own == nil || !own.hasCall(call)) && other != own && other.hasCall(modelCall{counter: call.counter}) {
				return true
			}
		}
	}
	return false
}

// hasOtherSeriesLine reports whether the run has a line of the file from a file that this one does not resume.
func (r *modelRun) hasOtherSeriesLine(path string, file *modelFile) bool {
	own := r.lastSeries[path]
	return slices.ContainsFunc(file.counters, func(counter int) bool {
		own = cmp.Or(own, r.series[counter])
		return r.series[counter] != nil && r.series[counter] != own
	})
}

// addToSeries takes the file before it is marked as accepted.
func (r *modelRun) addToSeries(config Config, file *modelFile) {
	var series *modelFile
	if config.Mode == Resume && !file.isUnchanged {
		series = r.lastSeries[config.Path]
	}
	for _, counter := range file.counters {
		series = cmp.Or(series, r.series[counter])
	}
	if config.Mode == Resume {
		series = cmp.Or(series, r.newestSeries)
	}
	r.newestSeries = cmp.Or(series, file)
	r.lastSeries[config.Path] = r.newestSeries
	for _, counter := range file.counters {
		r.series[counter] = r.newestSeries
	}
}

// checkSelection takes a nil selected for a refusal.
func (m *submissionModel) checkSelection(config Config, file *modelFile, selected *modelRun, isNewRun bool) {
	t, last := m.t, m.lastRuns[config.Path]
	isLastUsable := last != nil && (config.StateDirectory == "" || config.StateDirectory == last.directory)
	mustContinue := isLastUsable && !last.isReplaced
	isRepeated := m.hasOtherRunsLine(file, nil)
	if selected != nil && config.StateDirectory != "" {
		require.Equal(t, config.StateDirectory, selected.directory)
	}
	if isNewRun {
		require.Equal(t, config.getStatePath(), selected.directory)
	}
	switch {
	case config.Mode == StartNew:
		isSameCommand := file.isUnchanged && file.isStartedNew && mustContinue && last.directory == config.getStatePath()
		isSameCommand = isSameCommand || slices.Contains(file.startedDirectories, config.getStatePath())
		require.False(t, isSameCommand && isNewRun, "a repeated --new started another run")
		require.True(t, file.isUnchanged || isNewRun, "--new started no run")
	case file.isUnchanged && mustContinue:
		require.Same(t, last, selected)
	case file.isUnchanged && selected != nil && !slices.ContainsFunc(listModelCalls(file.counters), func(c modelCall) bool { return !selected.hasCall(c) }):
		// An earlier run of this version continues.
	case config.Mode == Detect:
		require.Equal(t, isRepeated, selected == nil, "a file without a flag is refused exactly if it repeats a line")
		require.True(t, selected == nil || selected.directory == config.getStatePath(), "a file without a flag joined another file's run")
	case selected == nil:
		hasEqualLines := func(run *modelRun) bool {
			return slices.ContainsFunc(file.counters, func(counter int) bool { return run.hasCall(modelCall{counter, 1}) })
		}
		require.False(t, mustContinue && !m.hasOtherRunsLine(file, last) && !hasEqualLines(last) && !last.hasOtherSeriesLine(config.Path, file),
			"an unambiguous --resume was refused")
	default:
		require.False(t, selected.hasOtherSeriesLine(config.Path, file), "--resume takes the outcomes of an unrelated file")
		require.False(t, isNewRun && isRepeated, "--resume started a run")
		require.False(t, mustContinue && selected != last, "--resume left the run of its path")
		require.False(t, config.StateDirectory == "" && m.hasOtherRunsLine(file, selected), "--resume repeats a line of another run")
	}
}

// submitModelFile interrupts the submission at result number resultLimit, if there is one.
func (m *submissionModel) submitModelFile(name string, mode Mode, stateDirectory string, resultLimit int) *modelRun {
	t, file := m.t, m.files[name]
	config := m.config
	config.Path, config.Mode, config.StateDirectory = filepath.Join(m.directory, name), mode, stateDirectory
	run, err := Open(t.Context(), config)
	t.Logf("submit %s mode=%d state=%q result_limit=%d: %v", name, mode, stateDirectory, resultLimit, err)
	if err != nil {
		require.ErrorIs(t, err, ErrAmbiguousFile)
		m.checkSelection(config, file, nil, false)
		return nil
	}
	defer func() { require.NoError(t, run.Close()) }()
	selected, isKnown := m.runs[run.record.ID]
	if !isKnown {
		selected = &modelRun{
			directory: run.state.path, values: map[modelCall]int{}, unfinishedFiles: map[string]*modelFile{},
			series: map[int]*modelFile{}, lastSeries: map[string]*modelFile{},
		}
	}
	m.checkSelection(config, file, selected, !isKnown)
	selected.addToSeries(config, file)
	if mode == StartNew {
		file.startedDirectories = append(file.startedDirectories, selected.directory)
	}
	for _, other := range m.runs {
		if other != selected {
			delete(other.lastSeries, config.Path)
		}
		other.isReplaced = other.isReplaced || !isKnown && other.directory == selected.directory && len(other.unfinishedFiles) == 0
	}
	file.isStartedNew = mode == StartNew || file.isStartedNew && m.lastRuns[config.Path] == selected
	m.runs[run.record.ID], m.lastRuns[config.Path], file.isUnchanged = selected, selected, true
	m.executeRun(run, selected, file, resultLimit)
	return selected
}

func (m *submissionModel) executeRun(run *Run, selected *modelRun, file *modelFile, resultLimit int) {
	t, calls := m.t, listModelCalls(file.counters)
	for _, call := range calls {
		selected.values[call] += 0
	}
	var results []Result
	err := run.SubmitCalls(t.Context(), func(result Result) error {
		if result.Line > len(calls) {
			require.JSONEq(t, `{"value":1}`, string(result.Result), "the line with an idempotency_key executed twice")
			return nil
		}
		if results = append(results, result); len(results) == resultLimit {
			return os.ErrClosed
		}
		return nil
	})
	if err != nil {
		require.ErrorIs(t, err, os.ErrClosed)
		selected.unfinishedFiles[run.config.Path] = file
	} else {
		require.Len(t, results, len(calls))
		maps.DeleteFunc(selected.unfinishedFiles, func(path string, other *modelFile) bool {
			return path == run.config.Path ||
				other.keyedLine == file.keyedLine && slices.Equal(slices.Sorted(slices.Values(other.counters)), slices.Sorted(slices.Values(file.counters)))
		})
	}
	var lastRound uint64
	for index, result := range results {
		call := calls[index]
		var output struct{ Value int }
		require.NoError(t, json.Unmarshal(result.Result, &output))
		require.Equal(t, index+1, result.Line)
		require.Contains(t, []int{0, output.Value}, selected.values[call], "line=%d executed twice", result.Line)
		selected.values[call] = output.Value

		execution, cause := [2]int{call.counter, output.Value}, fmt.Sprint(run.record.ID, call.occurrence)
		require.Contains(t, []string{"", cause}, m.executions[execution], "line=%d got another call's result", result.Line)
		m.executions[execution] = cause
		require.LessOrEqual(t, output.Value, m.countAcceptedCalls(call.counter))
		if !result.Replayed {
			require.Greater(t, result.Round, lastRound, "line=%d overtook an earlier one", result.Line)
			lastRound = result.Round
		}
	}
}

func (m *submissionModel) countAcceptedCalls(counter int) (count int) {
	for _, run := range m.runs {
		for call := range run.values {
			if call.counter == counter {
				count++
			}
		}
	}
	return count
}

// openCopiesConcurrently checks that one of several jobs with the same new lines is accepted.
func (m *submissionModel) openCopiesConcurrently() {
	counters := m.createCounters(3)
	failures := make([]error, 3)
	var configs []Config
	for index := range failures {
		m.writeFile(fmt.Sprintf("job-%d-%d.jsonl", counters[0], index), formatDistinctLines(counters[0], counters[2]+1))
		configs = append(configs, m.config)
	}
	var jobs sync.WaitGroup
	for index, config := range configs {
		jobs.Go(func() {
			run, err := Open(m.t.Context(), config)
			if failures[index] = err; err == nil {
				failures[index] = run.Close()
			}
		})
	}
	jobs.Wait()
	require.Equal(m.t, []error{nil}, slices.DeleteFunc(failures, func(err error) bool { return errors.Is(err, ErrAmbiguousFile) }))
}

// repeatScript submits two files with --new and one state directory, twice.
func (m *submissionModel) repeatScript() {
	names := []string{m.changeFile(), m.changeFile()}
	stateDirectory := filepath.Join(m.directory, m.selectName()+".state")
	for _, name := range slices.Repeat(names, 2) {
		if m.files[name] != nil {
			m.submitModelFile(name, StartNew, stateDirectory, m.random.IntN(3))
		}
	}
}

// rotateDirectory checks that a file which repeats a line is refused, after the earlier file of its path has been
// moved with its state directory, or a link has been switched.
func (m *submissionModel) rotateDirectory() {
	counters := m.createCounters(3)
	name := fmt.Sprint("latest-", counters[0])
	path, isLink := filepath.Join(m.directory, name), m.random.IntN(2) == 0
	for index := range 2 {
		if target := fmt.Sprint(path, ".target", index); isLink {
			require.NoError(m.t, errors.Join(os.Mkdir(target, 0o700), os.Symlink(target, path)))
		} else {
			require.NoError(m.t, os.Mkdir(path, 0o700))
		}
		m.writeFile(name+"/calls.jsonl", formatDistinctLines(counters[index], counters[index]+2))
		if index == 0 {
			m.submitAll(Detect)
			require.NoError(m.t, os.Rename(path, path+".old"))
		}
	}
	_, err := Open(m.t.Context(), m.config)
	require.ErrorIs(m.t, err, ErrAmbiguousFile)
	if !isLink {
		m.config.StateDirectory = filepath.Join(path+".old", "calls.jsonl.state")
	}
	requireSingleExecutions(m.t, m.submitAll(Resume), 2)
	m.config.StateDirectory = ""
}

func (m *submissionModel) runStep() {
	switch m.random.IntN(20) {
	case 0:
		m.openCopiesConcurrently()
	case 1:
		m.repeatScript()
	case 2:
		m.rotateDirectory()
	}
	name := m.changeFile()
	for range 2 {
		stateDirectory := ""
		if m.random.IntN(5) == 0 {
			stateDirectory = filepath.Join(m.directory, m.selectName()+".state")
		}
		mode := []Mode{Detect, Detect, Resume, Resume, StartNew}[m.random.IntN(5)]
		if m.submitModelFile(name, mode, stateDirectory, m.random.IntN(2)*(1+m.random.IntN(3))) != nil {
			return
		}
	}
}

func TestSeededSubmissionsMatchAModel(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := &submissionModel{
				fixture: newFixture(t, mocknet.Options{IsEngineVersion1: seed%2 == 0}), random: rand.New(rand.NewPCG(seed, 0)),
				files: map[string]*modelFile{}, runs: map[string]*modelRun{}, lastRuns: map[string]*modelRun{}, executions: map[[2]int]string{},
			}
			// No transaction then names a predecessor, whose removal from a file would delay it until its expiry.
			m.config.Concurrency = 1
			for range 50 {
				m.runStep()
			}
			for _, name := range slices.Sorted(maps.Keys(m.files)) {
				m.submitModelFile(name, Detect, "", 0)
			}
		})
	}
}
